#include "app/console/downloads.hpp"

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

void Downloads::on_first_byte(Key key, std::uint64_t content) {
  const std::scoped_lock lock(mutex_);
  if (downloads_.size() >= kDownloadsMax &&
      std::erase_if(downloads_, [](const auto& it) { return it.second.has_ended; }) < kDownloadsMax / 10)
    downloads_.clear();
  Download& known = downloads_[key];
  const bool has_rival = known.has_rival || (known.content != content && !known.has_ended);
  known = {.content = content, .has_ended = false, .has_rival = has_rival && !known.was_refused};
}

void Downloads::on_last_byte(Key key, std::uint64_t content) {
  const std::scoped_lock lock(mutex_);
  if (const auto known = downloads_.find(key); known != downloads_.end() && known->second.content == content)
    known->second.has_ended = true;
}

std::optional<bool> Downloads::may_resume(Key key, std::uint64_t content) {
  const std::scoped_lock lock(mutex_);
  const auto found = downloads_.find(key);
  if (found == downloads_.end()) return {};
  Download& known = found->second;
  known.was_refused = known.has_rival || known.content != content;  // and so is told to start again
  return !known.was_refused;
}

}  // namespace kestrel::console
