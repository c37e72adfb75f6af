// What each reader's download of a file began with. `curl -C` and `wget -c` ask for the rest of a file without saying
// of which, so only this can keep them from joining two versions. See journal/design/fleet/resumed-downloads.md.
#pragma once

#include <mutex>
#include <unordered_map>

#include "app/console/http_server.hpp"

namespace kestrel::console {

// For any thread. `content` is as from ServedCopy::mark_of.
class Downloads {
 public:
  using Key = std::uint64_t;
  static Key key_of(const Request& request);

  // `is_whole` if the request goes on to the file's end.
  void on_first_byte(Key key, std::uint64_t content, bool is_whole);
  void on_last_byte(Key key, std::uint64_t content);
  // Whether whatever that reader has of the file is of this content. Nothing if it is not known to have a download
  // that this range could go on with. `is_closed` if the range names its last byte.
  std::optional<bool> may_resume(Key key, std::uint64_t content, bool is_closed);

 private:
  struct Download {
    std::uint64_t content = 0;
    bool has_ended = true;
    bool is_whole = false;   // it was asked for in one request, and not in pieces
    bool has_rival = false;  // a whole one of other content came before it, and could be the one that is resumed
    bool was_refused = false;
  };

  Download& find_or_add(Key key);

  std::mutex mutex_;
  std::unordered_map<Key, Download> downloads_;
};

}  // namespace kestrel::console
