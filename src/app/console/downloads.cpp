#include "app/console/downloads.hpp"

#include <utility>

#include "core/base/codec.hpp"
#include "core/crypto/hash.hpp"

namespace kestrel::console {
namespace {

constexpr std::size_t kDownloadsMax = 100'000;  // about 6 MB of memory

}  // namespace

Downloads::Key Downloads::key_of(const Request& request) {
  const std::string what = fmt::format("{}\n{}", request.header("user-agent"), request.path);
  return Reader(crypto::Hasher().update(request.from.ip).update(as_bytes(what)).finish()).fixed<Key>();
}

Downloads::Download& Downloads::find_or_add(Key key) {
  if (downloads_.size() >= kDownloadsMax &&
      std::erase_if(downloads_, [](const auto& it) { return it.second.has_ended; }) < kDownloadsMax / 10)
    downloads_.clear();
  return downloads_[key];
}

void Downloads::on_first_byte(Key key, std::uint64_t content, bool is_whole) {
  const std::scoped_lock lock(mutex_);
  Download& known = find_or_add(key);
  const bool has_rival = known.has_rival || (known.content != content && known.is_whole);
  if (known.content != content || is_whole) known = {content, false, is_whole, false, known.was_refused};
  known.has_rival = !std::exchange(known.was_refused, false) && has_rival;
}

void Downloads::on_last_byte(Key key, std::uint64_t content) {
  const std::scoped_lock lock(mutex_);
  Download& known = find_or_add(key);
  if (known.has_ended && !known.is_whole) known.content = content;
  known.has_ended |= known.content == content;
}

std::optional<bool> Downloads::may_resume(Key key, std::uint64_t content, bool is_closed) {
  const std::scoped_lock lock(mutex_);
  const auto found = downloads_.find(key);
  if (found == downloads_.end()) return {};
  Download& known = found->second;
  // Pieces vouch for no open range, and whoever has had the last of them is fetching no rest.
  if (!known.is_whole && !known.has_rival && (is_closed ? known.has_ended : known.content == content)) return {};
  known.was_refused = known.has_rival || known.content != content;  // and so is told to start again
  return !known.was_refused;
}

}  // namespace kestrel::console
