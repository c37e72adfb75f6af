// What a record or a list says of a head that it does not hold.
#pragma once

#include "bundle/head.hpp"

namespace kestrel::bundle {

struct Summary {
  std::string bundle;
  std::uint64_t number = 0, total_bytes = 0;
  VersionId id{};
  crypto::Hash content_hash{};
  bool withdrawn = false, is_private = false;

  static Summary of(const SignedHead& head);
  static Summary read(Reader& in);
  void write(Writer& out) const;

  // Whether that head leaves a machine just as this one would.
  [[nodiscard]] bool has_the_effect_of(const Head& head) const {
    return content_hash == head.root.hash && withdrawn == head.withdrawn && is_private == head.is_private;
  }
  bool operator==(const Summary&) const = default;
};

}  // namespace kestrel::bundle
