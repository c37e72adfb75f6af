// Finds what to serve an upload from: a blob in memory, a blob that the store must read, or an unfinished piece.
#pragma once

#include "swarm/assemble/assembler.hpp"
#include "swarm/catalogue/catalogue.hpp"
#include "swarm/serve/blob_cache.hpp"
#include "swarm/serve/child.hpp"

namespace kestrel::serve {

// Where reads go. Each is answered.
class Outputs {
 public:
  virtual ~Outputs() = default;
  virtual void submit(store::Request request) = 0;
};

class BlobSource {
 public:
  enum class Effort : std::uint8_t { none, cache, disk };

  BlobSource(const catalogue::Catalogue& catalogue, const assemble::Assembler& assembler, Outputs& outputs)
      : catalogue_(catalogue), assembler_(assembler), outputs_(outputs) {}

  // Nothing if the request names no blob of a version here, or does not fit it.
  [[nodiscard]] std::optional<Upload> upload_for(wire::Request request) const;
  // Gives the upload its blob, as far as `effort` allows.
  // Returns false if it cannot be served at all.
  bool supply(Child& child, Upload& upload, Effort effort);
  // This peer's decoder, if the upload is to be served by recoding. Otherwise null.
  [[nodiscard]] const code::Decoder* unfinished(const Upload& upload) const;

  // Trades the upload's blob for an excerpt of so many groups, unless that would save nothing.
  void cut(Upload& upload, const rate::Loss& loss, std::size_t groups);
  // Has the next groups of an excerpt read.
  void refill(link::ConnectionId child, Upload& upload, const rate::Loss& loss, std::size_t groups);
  [[nodiscard]] static link::ConnectionId child_of(std::uint64_t ticket) {
    return static_cast<link::ConnectionId>(ticket >> 32);
  }
  void on_read(Time now, const store::BlobRead& read);

  [[nodiscard]] std::uint64_t held_bytes() const { return account_.bytes(); }
  BlobCache& cache() { return cache_; }

 private:
  struct Read {
    store::ReadSegment request;
    link::ConnectionId child;

    [[nodiscard]] const bundle::BlobRef& blob() const { return request.blob; }
  };
  // Of one version's segments. A crowd's reads wait here, since the store's answers would pile up faster than they are
  // cut.
  struct Reads {
    std::deque<Read> all;
    std::size_t submitted = 0;  // the first so many
  };

  [[nodiscard]] bool can_recode(const Upload& upload) const;
  void submit_next(Reads& reads);

  const catalogue::Catalogue& catalogue_;
  const assemble::Assembler& assembler_;
  Outputs& outputs_;
  BlobCache cache_;
  Account account_;
  std::map<bundle::VersionId, Reads> reads_;
  std::uint32_t excerpt_reads_ = 0;
};

}  // namespace kestrel::serve
