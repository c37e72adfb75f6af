// One version's files on this machine, as --serve-files reads them.
#pragma once

#include <atomic>

#include "app/host/posix_file_system.hpp"
#include "bundle/index.hpp"
#include "store/records/ledger.hpp"

namespace kestrel::console {

// It holds no file open, so no reader keeps an update or a withdrawal waiting. For one thread at a time, but for
// `barred`.
class ServedCopy {
 public:
  ServedCopy(std::string state, bundle::SignedHead its_head) : head(std::move(its_head)), state_(std::move(state)) {}

  // Whether this machine has installed it, published it or has it as a seed, whatever has become of its files since.
  static bool is_held(const records::Ledger& ledger);
  // Whether it is known that some user of this machine may read none of it.
  bool is_closed();

  // Comes before all that follow, and is cheap once it has succeeded.
  Status open();
  [[nodiscard]] const bundle::Tree& tree() const { return index_.tree; }
  // The file or folder to which a path leads, by the signed names and links. Fails with `denied` if not every user of
  // this machine may read it, or may look where it would be.
  Result<std::uint32_t> find(std::string_view path);
  // Two files that have the same have the same bytes. The same bytes mostly have the same, in any version.
  [[nodiscard]] std::uint64_t mark_of(std::uint32_t entry) const;
  // Some bytes of a file from this offset on, which are proven to be the signed ones.
  Result<Bytes> read(std::uint32_t entry, std::uint64_t offset);

  const bundle::SignedHead head;
  std::atomic<bool> barred = true;  // the peer has not confirmed it, or it has been withdrawn, closed or distrusted

 private:
  Status locate();
  Status check(const std::string& relative);
  Status learn_pieces(std::uint32_t segment);

  host::PosixFileSystem disk_;
  std::string state_, top_, snapshot_;
  std::string outermost_;  // of the folders that must be open: the output folder, or else the top
  bool is_open_ = false;
  bundle::Index index_;
  // By their offsets in the stream: the parts of segments that have passed their signed hash. A map viewer asks for a
  // few kB at a time, and a segment has some MB.
  std::map<std::uint64_t, bundle::BlobRef> pieces_;
};

}  // namespace kestrel::console
