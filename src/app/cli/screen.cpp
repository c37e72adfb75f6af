#include "app/cli/screen.hpp"

#include <fmt/chrono.h>

#include "app/cli/text.hpp"
#include "app/host/clock.hpp"
#include "app/host/system.hpp"

namespace kestrel::cli {
namespace {

using host::Stream;

constexpr Duration kRedrawEvery = 100ms;
constexpr std::string_view kNoWrap = "\x1b[?7l", kWrap = "\x1b[?7h";

}  // namespace

Screen::Screen(bool json, Mode mode)
    : json_(json),
      timestamps_(mode == Mode::daemon && host::environment("JOURNAL_STREAM").empty()),  // the journal has its own
      live_(!json && host::terminal_size(Stream::err)),
      shares_terminal_(live_ && host::terminal_size(Stream::out)) {
  if (mode == Mode::command) return;
  out_.emplace(Stream::out);
  err_.emplace(Stream::err);
}

Screen::~Screen() {
  if (!live_text_.empty()) write(Stream::err, eraser());
}

std::string Screen::event_text(JsonFields fields) const {
  if (started_at_) fields.emplace_back("uptime_s", to_seconds(host::now() - *started_at_));
  return json_text(fields);
}

void Screen::result(const JsonFields& fields, std::string_view sentence) {
  if (json_ && !fields.empty()) print(Stream::out, event_text(fields));
  if (!sentence.empty()) say(sentence);
}

void Screen::say(std::string_view line) {
  if (!json_) print(Stream::out, printable(line));
}

void Screen::passing(const JsonFields& fields) {
  if (json_ && out_) {
    out_->offer(event_text(fields) + '\n');
  } else {
    result(fields, "");
  }
}

void Screen::log(std::string_view level, std::string_view message) {
  const std::string time = timestamps_ ? fmt::format("{:%F %T} ", fmt::localtime(std::time(nullptr))) : "";
  print(Stream::err, fmt::format("{}{}{}", time, level, printable(message)));
}

std::optional<host::TerminalSize> Screen::room() const {
  return live_ ? host::terminal_size(Stream::err) : std::nullopt;
}

void Screen::show(const std::vector<std::string>& lines) {
  const auto size = room();
  if (!size) return;
  std::string text;
  for (std::size_t i = 0; i < lines.size() && i + 1 < size->rows; ++i) {
    text += fmt::format("{}{:.{}}{}\n", kNoWrap, printable(lines[i]), size->columns, kWrap);
  }
  const std::lock_guard lock(mutex_);
  if (text == live_text_) return;
  if (!err_) write(Stream::err, eraser() + text);
  if (!err_ || err_->offer(eraser() + text)) live_text_ = std::move(text);
}

bundle::OnProgress Screen::progress_bar(std::string label) {
  return [this, label = std::move(label), started_at = host::now(), drawn_at = host::now()](
             std::uint64_t done_bytes, std::uint64_t total_bytes) mutable {
    const Time now = host::now();
    if (now < drawn_at + kRedrawEvery) return;
    drawn_at = now;
    const double rate = static_cast<double>(done_bytes) / to_seconds(now - started_at);
    show({fmt::format("{} {}", label, progress_text(done_bytes, total_bytes, rate, 20))});
  };
}

void Screen::print(Stream stream, const std::string& line) {
  const std::lock_guard lock(mutex_);
  if (stream == Stream::out && !shares_terminal_) {
    write(stream, line + '\n');
  } else {
    write(Stream::err, fmt::format("{}{}\n{}", eraser(), line, live_text_));
  }
}

std::string Screen::eraser() const {
  return live_text_.empty() ? "" : fmt::format("\r\x1b[{}A\x1b[J", std::ranges::count(live_text_, '\n'));
}

void Screen::write(Stream stream, std::string text) {
  if (auto& background = stream == Stream::out ? out_ : err_) {
    background->write(std::move(text));
  } else {
    std::ignore = host::write_to(stream, text);  // the command's work goes on, and its exit code tells
  }
}

}  // namespace kestrel::cli
