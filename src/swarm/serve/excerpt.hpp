// What an upload keeps when there is no room for its whole blob: the few groups that are sent next, and a fingerprint
// of each group, by which the store checks it when it reads that group alone.
#pragma once

#include "store/messages.hpp"
#include "swarm/serve/account.hpp"

namespace kestrel::serve {

class Excerpt {
 public:
  // The blob has passed its hash. No group is kept yet.
  Excerpt(const code::Layout& layout, ByteView blob);

  // As code::gather makes it. Null unless it is at hand.
  [[nodiscard]] const SharedBytes& group(std::uint32_t number) const { return groups_[number].bytes; }
  [[nodiscard]] bool awaits(std::uint64_t ticket) const { return !awaited_.empty() && ticket == ticket_; }
  [[nodiscard]] bool is_reading() const { return !awaited_.empty(); }

  // Lets go of all groups but these. Returns those of them that are to be read under that ticket, if a read is due.
  std::vector<store::ReadGroups::Group> keep(std::span<const std::uint32_t> numbers, Account& account,
                                             std::uint64_t ticket);
  // The answer to that read.
  void take(std::span<const SharedBytes> groups);

  [[nodiscard]] static std::uint32_t group_bytes(const code::Layout& layout) {
    return static_cast<std::uint32_t>(layout.members(0).size()) * layout.symbol_bytes();
  }

 private:
  struct Group {
    crypto::Fingerprint fingerprint;
    SharedBytes bytes;
    Charge charge;
  };

  std::vector<Group> groups_;
  std::uint32_t group_bytes_;
  std::vector<std::uint32_t> awaited_;
  std::uint64_t ticket_ = 0;
};

}  // namespace kestrel::serve
