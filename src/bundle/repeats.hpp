// A `publish` or `withdraw` that made no new version. It signs nothing that a later head could name, so it gets an id
// of its own, which peers pass on. A head that names that id was signed after it, whatever the clocks say.
#pragma once

#include <functional>
#include <map>

#include "bundle/head.hpp"
#include "core/base/codec.hpp"

namespace kestrel::bundle {

struct Repeat {
  std::string bundle;
  std::uint64_t number = 0;
  Ancestry::Mark version{};
  std::uint64_t series = 0;  // the same for one machine's repeats of one version. See series_after
  std::uint64_t serial = 0;  // rises within a series, of which only the last matters. See mark() for 0
  std::uint64_t salt = 0;

  // A new series, which carries the mark of what its machine did before, so that it can take that one's place in a
  // head.
  static std::uint64_t series_after(const Ancestry::Mark& earlier, std::uint64_t random);
  [[nodiscard]] Ancestry::Mark earlier() const;
  // What the next head names for it. One with the serial 0 is no command. It only says that its machine's publication,
  // which is earlier(), has met a winner with the same files.
  [[nodiscard]] Ancestry::Mark mark() const { return serial == 0 ? earlier() : Ancestry::mark_of(id()); }
  [[nodiscard]] crypto::Hash id() const;
  void lay_out(Codec& io) {
    io.sized(bundle, kBundleNameBytesMax).varint(number).raw(version).varint(series).varint(serial).varint(salt);
  }
  bool operator==(const Repeat&) const = default;
};

Bytes encode_repeats(std::span<const Repeat> repeats);
// Up to the first that is malformed.
std::vector<Repeat> parse_repeats(ByteView bytes);
// The same bytes, as a sized field.
void lay_out_repeats(Codec& io, std::vector<Repeat>& repeats);

// The last of each series, for the highest number of each name. To lack one can only prevent a go.
class Repeats {
 public:
  void add(const Repeat& repeat);
  void erase_if(const std::function<bool(const Repeat&)>& is_stale);

  // Numbered in the order in which they came.
  [[nodiscard]] const std::map<std::uint64_t, Repeat>& log() const { return log_; }
  // Those of one bundle, or of all for an empty name.
  [[nodiscard]] std::vector<Repeat> of(const std::string& bundle) const;

 private:
  std::map<std::uint64_t, Repeat> log_;
  std::uint64_t end_ = 0;
};

}  // namespace kestrel::bundle
