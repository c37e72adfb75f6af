#include "app/console/file_site.hpp"

#include <utf8proc.h>

#include <charconv>
#include <fstream>
#include <future>
#include <sstream>

#include "bundle/letter_case.hpp"
#include "bundle/names.hpp"
#include "core/disk/files.hpp"

namespace kestrel::console {
namespace {

using Kind = bundle::Entry::Kind;

constexpr std::size_t kListingPieceBytes = 32 << 10;
constexpr Duration kListWithin = 2s;
constexpr const char* kHtml = "text/html; charset=utf-8";

// It names no path of this machine.
Response refusal(Error::Kind cause) {
  if (cause == Error::Kind::not_found)
    return {.status = 404, .body = "Nothing is served at this address. Try / for a list.\n"};
  if (cause == Error::Kind::denied)
    return {.status = 403, .body = "This is not served, since not every user of its machine may read it.\n"};
  return unavailable("This machine has no sound copy of that just now. Another machine may have one.");
}

// Its last character may have been cut.
bool begins_as_utf8(ByteView text) {
  constexpr std::size_t kLetterBytesMax = 4;
  for (utf8proc_int32_t letter = 0; text.size() >= kLetterBytesMax;) {
    const utf8proc_ssize_t size = utf8proc_iterate(text.data(), std::ssize(text), &letter);
    if (size <= 0) return false;
    text = text.subspan(static_cast<std::size_t>(size));
  }
  return true;
}

std::string as_html(std::string_view text) {
  std::string html;
  for (const char letter : text) html += letter == '<' ? "&lt;" : letter == '&' ? "&amp;" : std::string(1, letter);
  return html;
}

std::string heading(std::string_view title) {
  return fmt::format(
      "<!doctype html>\n<meta name=\"viewport\" content=\"width=device-width\">\n<title>{0}</title>\n<h1>{0}</h1>\n",
      as_html(title));
}

std::string item(std::string_view name, bool is_folder, std::string_view remark) {
  return fmt::format("<p><a href=\"{0}{2}\">{1}{2}</a> {3}\n", url_encoded(name), as_html(name), is_folder ? "/" : "",
                     remark);
}

auto list_folder(const std::shared_ptr<ServedCopy>& copy, std::uint32_t folder, const std::string& path) {
  return [copy, folder, next = folder + 1,
          text = heading(fmt::format("{} (v{})", path, copy->head->number)) + item("..", true, "")]() mutable {
    const std::vector<bundle::Entry>& all = copy->tree().entries();
    for (; next < all.size() && all[next].parent >= folder && text.size() < kListingPieceBytes; ++next) {
      const bundle::Entry& one = all[next];
      if (one.parent != folder) continue;
      text += item(one.name, one.kind == Kind::folder, one.kind == Kind::file ? fmt::format("{} bytes", one.size) : "");
    }
    return to_bytes(as_bytes(std::exchange(text, "")));
  };
}

struct Span {
  std::uint64_t begin, end;
  bool has_first = true, has_last = true;  // as it was asked for
};

// As in RFC 9110, section 14. Nothing for several ranges or a malformed one, to which the whole file is the answer.
std::optional<Span> parse_range(std::string_view text, std::uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  if (bundle::fold_case(text.substr(0, kUnit.size())) != kUnit) return {};
  text.remove_prefix(kUnit.size());
  const auto take_number = [&]() -> std::optional<std::uint64_t> {
    std::uint64_t number = UINT64_MAX;
    const auto digits = std::from_chars(text.begin(), text.end(), number).ptr - text.begin();
    text.remove_prefix(digits);
    return digits > 0 ? std::optional(number) : std::nullopt;
  };
  const auto first = take_number();
  if (!text.starts_with('-')) return {};
  text.remove_prefix(1);
  const auto last = take_number();
  if (!text.empty() || (!first && !last) || (last && last < first)) return {};
  if (!first) return Span{size - std::min(*last, size), size, false};
  return Span{*first, last && *last < size ? *last + 1 : size, true, last.has_value()};
}

}  // namespace

FileSite::FileSite(std::shared_ptr<Offers> offers) : offers_(std::move(offers)) {
  std::ifstream file(kMediaTypesPath);
  for (std::string line, type; std::getline(file, line);) {
    std::istringstream words(line.substr(0, line.find('#')));
    words >> type;
    for (std::string extension; words >> extension;) types_.emplace(extension, type);
  }
}

// A page in another encoding may name that itself, which a charset here would overrule.
std::string FileSite::type_of(std::string_view path, ByteView sample) const {
  const auto type = types_.find(bundle::fold_case(path.substr(path.rfind('.') + 1)));
  if (type == types_.end()) return "application/octet-stream";
  return type->second + (type->second.starts_with("text/") && begins_as_utf8(sample) ? "; charset=utf-8" : "");
}

std::function<void(Give)> FileSite::in_pieces(const ServedCopy& copy, std::function<std::optional<Bytes>()> read) {
  return [offers = offers_, lane = offers_->lane_of(copy.head->name),
          shared = std::make_shared<decltype(read)>(std::move(read))](const Give& give) {
    if (!lane || !offers->hindrance().empty() || !lane->post([shared, give] { give((*shared)()); })) give(std::nullopt);
  };
}

Response FileSite::send_file(const std::shared_ptr<ServedCopy>& copy, std::uint32_t entry, const Request& request) {
  const std::uint64_t size = copy->tree().entries()[entry].size;
  const std::string tag = fmt::format("\"{}\"", to_hex(ByteView(copy->head->root.hash).first(16)));
  const auto names_it = [&](std::string_view tags) { return tags == "*" || tags.find(tag) != std::string_view::npos; };
  const std::string_view must_be = request.header("if-match");
  if (!must_be.empty() && (!names_it(must_be) || must_be.find("W/" + tag) != std::string_view::npos))
    return {.status = 412, .body = "There is another version now.\n"};
  // A bundle may hold a map viewer, whose scripts must run, or tiles for one that lies elsewhere.
  Response response{.headers = {{"ETag", tag},
                                {"Accept-Ranges", "bytes"},
                                {"Cache-Control", "no-cache"},
                                {"Content-Security-Policy", "frame-ancestors 'self'"},
                                {"Cross-Origin-Resource-Policy", "cross-origin"}}};
  // A bundle of one file has no name but its own, and a link's name may have no extension.
  const std::string name = entry == 0 ? request.path : "/" + copy->tree().path(entry);
  const bool is_kept = names_it(request.header("if-none-match"));

  const bool has_version = request.headers.contains("if-range");
  const bool takes_range = !request.is_head && !is_kept && (!has_version || request.header("if-range") == tag);
  const std::optional<Span> range = takes_range ? parse_range(request.header("range"), size) : std::nullopt;
  const Span span = range.value_or(Span{0, size});
  const Downloads::Key reader = Downloads::key_of(request);
  const std::uint64_t content = span.begin == 0 || span.end == size ? copy->mark_of(entry) : 0;
  // A viewer reads here and there, and watches the tag. Whoever asks for all the rest means to append it.
  if (span.begin > 0 && span.end == size && span.has_first && !has_version && (must_be.empty() || must_be == "*") &&
      !downloads_.may_resume(reader, content, span.has_last).value_or(span.has_last || copy->head->number == 1)) {
    return {.status = 412,
            .body = "The part that you have may be of another version. Delete it, and download the file again.\n"};
  }
  if (range && span.begin >= span.end)
    return {.status = 416, .headers = {{"Content-Range", fmt::format("bytes */{}", size)}}};
  Result<Bytes> first = size > 0 ? copy->read(entry, span.begin) : Bytes{};
  if (!first) return refusal(first.error().kind == Error::Kind::denied ? Error::Kind::denied : Error::Kind::damaged);
  response.type = type_of(name, span.begin == 0 ? ByteView(*first) : ByteView());
  if (is_kept) return response.status = 304, response;
  if (range) {
    response.status = 206;
    response.headers["Content-Range"] = fmt::format("bytes {}-{}/{}", span.begin, span.end - 1, size);
    // A browser that kept it would add the tag to a viewer's next range, and get the whole file after any update.
    response.headers["Cache-Control"] = "no-store";
  }
  response.headers["Content-Length"] = std::to_string(span.end - span.begin);
  if (size == 0 || request.is_head) return response;
  if (span.begin == 0) downloads_.on_first_byte(reader, content, span.end == size);
  response.next_piece = in_pieces(*copy,
                                  [self = shared_from_this(), copy, entry, size, reader, content, left = span,
                                   piece = std::move(*first)]() mutable -> std::optional<Bytes> {
                                    if (left.begin == size) self->downloads_.on_last_byte(reader, content);
                                    if (left.begin == left.end) return Bytes{};
                                    if (piece.empty()) piece = copy->read(entry, left.begin).value_or(Bytes{});
                                    if (piece.empty()) return std::nullopt;
                                    piece.resize(std::min<std::uint64_t>(piece.size(), left.end - left.begin));
                                    left.begin += piece.size();
                                    return std::exchange(piece, {});
                                  });
  return response;
}

// It leaves out a bundle whose drive does not answer.
Response FileSite::list_bundles() {
  std::string text = heading("Bundles");
  for (const std::string& name : offers_->names()) {
    const auto line = std::make_shared<std::packaged_task<std::string()>>([offers = offers_, name]() -> std::string {
      const std::shared_ptr<ServedCopy> copy = offers->copy_of(name);
      return copy && !copy->is_closed() ? item(name, false, fmt::format("v{}", copy->head->number)) : "";
    });
    std::future<std::string> answer = line->get_future();
    const std::shared_ptr<WorkLane> lane = offers_->lane_of(name);
    if (lane && lane->post([line] { (*line)(); }) && answer.wait_for(kListWithin) == std::future_status::ready)
      text += answer.get();
  }
  return {.type = kHtml, .body = std::move(text)};
}

Response FileSite::respond_from(const std::string& bundle, const Request& request) {
  const std::shared_ptr<ServedCopy> copy = offers_->copy_of(bundle);
  if (!copy || !copy->open()) return refusal(Error::Kind::damaged);
  const std::string& path = request.path;
  const Result<std::uint32_t> entry = copy->find(path.substr(1 + bundle.size()));
  if (!entry) return refusal(entry.error().kind);
  if (copy->tree().entries()[*entry].kind == Kind::file) return send_file(copy, *entry, request);
  if (path.ends_with('/')) return {.type = kHtml, .next_piece = in_pieces(*copy, list_folder(copy, *entry, path))};
  return {.status = 302, .headers = {{"Location", url_encoded(disk::name_of(path)) + '/'}}};
}

void FileSite::respond(const Request& request, const Reply& reply) {
  if (const std::string_view hindrance = offers_->hindrance(); !hindrance.empty())
    return reply(unavailable(std::string(hindrance)));
  const std::string& path = request.path;
  if (!path.starts_with('/') || path.size() > 2 * bundle::kPathBytesMax) return reply(refusal(Error::Kind::not_found));
  const std::string name = path.substr(1, std::min(path.find('/', 1), path.size()) - 1);
  const std::shared_ptr<WorkLane> lane = path == "/" ? front_page_ : offers_->lane_of(name);
  if (!lane) return reply(refusal(Error::Kind::not_found));
  const auto answer = [self = shared_from_this(), name, request, reply] {
    reply(name.empty() ? self->list_bundles() : self->respond_from(name, request));
  };
  if (!lane->post(answer)) reply(unavailable("This machine is busy, or that bundle's drive does not answer."));
}

}  // namespace kestrel::console
