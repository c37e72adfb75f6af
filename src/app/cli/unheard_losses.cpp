#include "app/cli/unheard_losses.hpp"

#include <unistd.h>

#include "core/disk/files.hpp"

namespace kestrel::cli {
namespace {

constexpr std::string_view kFirstLine = "kestrel unheard 1\n";
constexpr std::uint64_t kFileBytesMax = 16 << 20;

JsonValue whole(double number) { return static_cast<std::uint64_t>(std::clamp(number, 0.0, 0x1p53)); }

}  // namespace

std::vector<JsonFields> parse_unheard(std::string_view text) {
  std::vector<JsonFields> events;
  if (!text.starts_with(kFirstLine)) return events;
  for (std::size_t end = 0; (end = text.find('\n')) != std::string_view::npos; text.remove_prefix(end + 1)) {
    const JsonObject event(text.substr(0, end));
    if (event.text("event") != "discarded") continue;
    events.push_back({{"event", event.text("event")},
                      {"name", event.text("name")},
                      {"version", whole(event.number("version"))},
                      {"content_hash", event.text("content_hash")},  // empty if an earlier release left it
                      {"bytes", whole(event.number("bytes"))},
                      {"reason", event.text("reason")},
                      {"repeated", true}});
  }
  return events;
}

UnheardLosses::UnheardLosses(const std::string& state, Screen& screen)
    : path_(disk::join(state, "unheard")), screen_(screen) {}

std::vector<JsonFields> UnheardLosses::left_over() {
  std::vector<Bytes> copies = spare_note().read();
  copies.push_back(disk::read_file(disk_, path_, kFileBytesMax).value_or(Bytes{}));
  return parse_unheard(as_text(*std::ranges::max_element(copies, {}, &Bytes::size)));  // each has all before it
}

host::SpareNote UnheardLosses::spare_note() {
  return {fmt::format("{} {}", path_, disk_.born_ns(disk::parent_of(path_))), ::geteuid()};
}

void UnheardLosses::add(const JsonFields& event) {
  const std::scoped_lock lock(mutex_);
  lines_ += json_text(event) + '\n';
}

void UnheardLosses::settle() {
  const std::scoped_lock settling(settling_);
  std::unique_lock lock(mutex_);
  const std::string lines = lines_;
  lock.unlock();
  if (lines.empty()) return;
  if (screen_.drain()) {
    std::ignore = disk_.remove(path_);
    spare_note().remove();
    lock.lock();
    lines_.erase(0, lines.size());
    return;
  }
  const std::string text = std::string(kFirstLine) + lines;
  if (const Status kept = disk::replace_file(disk_, path_, as_bytes(text), disk::Access::create_private); !kept) {
    spare_note().remove();
    spare_note().append(as_bytes(text));
    screen_.warn(fmt::format("standard output is not being read, and {}", kept.error().message));
  }
}

}  // namespace kestrel::cli
