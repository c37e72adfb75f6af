// Finds what to serve an upload from: a blob in memory, a blob that the store must read, or an unfinished piece.
#pragma once

#include "swarm/assemble/assembler.hpp"
#include "swarm/catalogue/catalogue.hpp"
#include "swarm/serve/blob_cache.hpp"
#include "swarm/serve/child.hpp"

namespace kestrel::serve {

// Where reads go. Each is answered by a store::BlobRead.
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

  BlobCache& cache() { return cache_; }

 private:
  [[nodiscard]] bool can_recode(const Upload& upload) const;

  const catalogue::Catalogue& catalogue_;
  const assemble::Assembler& assembler_;
  Outputs& outputs_;
  BlobCache cache_;
};

}  // namespace kestrel::serve
