#include "app/console/file_site.hpp"

#include <charconv>
#include <fstream>
#include <sstream>

#include "bundle/letter_case.hpp"
#include "bundle/names.hpp"
#include "bundle/target.hpp"
#include "core/disk/files.hpp"

namespace kestrel::console {
namespace {

using Kind = bundle::Entry::Kind;

constexpr std::size_t kListingPieceBytes = 32 << 10;
constexpr const char* kHtml = "text/html; charset=utf-8";

// It names no path of this machine.
Response refusal(Error::Kind cause) {
  if (cause == Error::Kind::denied)
    return {.status = 403, .body = "This is not served, since not every user of its machine may read it.\n"};
  return {.status = 503,
          .body = "This machine's copy is being checked or repaired. Try again shortly, or try another machine.\n",
          .headers = {{"Retry-After", "10"}}};
}
Response not_found() { return {.status = 404, .body = "Nothing is served at this address. Try / for a list.\n"}; }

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

Response list_folder(const std::shared_ptr<ServedCopy>& copy, std::uint32_t folder, const std::string& path) {
  const auto next_piece = [copy, folder, next = folder + 1,
                           text = heading(fmt::format("{} (v{})", path, copy->head->number)) +
                                  item("..", true, "")]() mutable {
    const std::vector<bundle::Entry>& all = copy->tree().entries();
    for (; next < all.size() && all[next].parent >= folder && text.size() < kListingPieceBytes; ++next) {
      const bundle::Entry& one = all[next];
      if (one.parent != folder) continue;
      text += item(one.name, one.kind == Kind::folder, one.kind == Kind::file ? fmt::format("{} bytes", one.size) : "");
    }
    return to_bytes(as_bytes(std::exchange(text, "")));
  };
  return {.type = kHtml, .next_piece = next_piece};
}

struct Span {
  std::uint64_t begin, end;
};

// As in RFC 9110, section 14. Nothing for several ranges or a malformed one, to which the whole file is the answer.
std::optional<Span> parse_range(std::string_view text, std::uint64_t size) {
  constexpr std::string_view kUnit = "bytes=";
  if (!text.starts_with(kUnit)) return {};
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
  if (!first) return Span{size - std::min(*last, size), size};
  return Span{*first, last && *last < size ? *last + 1 : size};
}

Response send_file(const std::shared_ptr<ServedCopy>& copy, std::uint32_t entry, const Request& request,
                   std::string type) {
  const std::uint64_t size = copy->tree().entries()[entry].size;
  const std::string tag = fmt::format("\"{}\"", to_hex(ByteView(copy->head->root.hash).first(16)));
  const auto names_it = [&](std::string_view tags) { return tags == "*" || tags.find(tag) != std::string_view::npos; };
  if (request.headers.contains("if-match") && !names_it(request.header("if-match")))
    return {.status = 412, .body = "There is another version now.\n"};
  // A bundle may hold a map viewer, whose scripts must run, or tiles for one that lies elsewhere.
  Response response{.type = std::move(type),
                    .headers = {{"ETag", tag},
                                {"Accept-Ranges", "bytes"},
                                {"Cache-Control", "no-cache"},
                                {"Content-Security-Policy", "frame-ancestors 'self'"},
                                {"Cross-Origin-Resource-Policy", "cross-origin"}}};
  if (names_it(request.header("if-none-match"))) return response.status = 304, response;

  const bool may_resume = !request.headers.contains("if-range") || request.header("if-range") == tag;
  const std::optional<Span> range = may_resume ? parse_range(request.header("range"), size) : std::nullopt;
  const Span span = range.value_or(Span{0, size});
  if (range && span.begin >= span.end)
    return {.status = 416, .headers = {{"Content-Range", fmt::format("bytes */{}", size)}}};
  if (range) {
    response.status = 206;
    response.headers["Content-Range"] = fmt::format("bytes {}-{}/{}", span.begin, span.end - 1, size);
  }
  response.headers["Content-Length"] = std::to_string(span.end - span.begin);
  if (size == 0) return response;
  Result<Bytes> first = copy->read(entry, span.begin);
  if (!first) return refusal(first.error().kind);
  // After a later failure the reply falls short of its length, which is how HTTP says so.
  response.next_piece = [copy, entry, left = span, piece = std::move(*first)]() mutable {
    if (piece.empty() && left.begin < left.end) piece = copy->read(entry, left.begin).value_or(Bytes{});
    piece.resize(std::min<std::uint64_t>(piece.size(), left.end - left.begin));
    left.begin += piece.size();
    return std::exchange(piece, {});
  };
  return response;
}

}  // namespace

FileSite::FileSite(std::string state, std::vector<std::string> patterns)
    : state_(std::move(state)), choice_({}, {}, std::move(patterns)) {
  std::ifstream file(kMediaTypesPath);
  for (std::string line, type; std::getline(file, line);) {
    std::istringstream words(line.substr(0, line.find('#')));
    words >> type;
    for (std::string extension; words >> extension;) types_.emplace(extension, type);
  }
}

std::string FileSite::type_of(std::string_view path) const {
  const auto type = types_.find(bundle::fold_case(path.substr(path.rfind('.') + 1)));
  if (type == types_.end()) return "application/octet-stream";
  return type->second == "text/plain" ? Response{}.type : type->second;
}

void FileSite::on_complete(const bundle::SignedHead& head, const node::NodeStatus& status) {
  if (!choice_.asks_for(head->name)) return;
  const std::scoped_lock lock(mutex_);
  offers_.erase(head->name);
  if (head->withdrawn || head->is_private) return;
  const auto& copy = offers_[head->name].copy = std::make_shared<ServedCopy>(disk_, state_, head);
  copies_.push_back(copy);
  judge(*copy, status);
}

void FileSite::review(const node::NodeStatus& status) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(copies_, [&](const std::weak_ptr<ServedCopy>& each) {
    const std::shared_ptr<ServedCopy> copy = each.lock();
    if (copy) judge(*copy, status);
    return !copy;
  });
}

void FileSite::judge(ServedCopy& copy, const node::NodeStatus& status) {
  bundle::SignedHead head = copy.head;
  const auto now =
      std::ranges::lower_bound(status.bundles, head->name, {}, [](const auto& it) -> auto& { return it.head->name; });
  if (now == status.bundles.end() || now->head->name != head->name) return copy.barred.store(true);
  const bool is_newest = now->head.id() == head.id();
  if (!is_newest && status.trust) head.weigh(*status.trust, true);
  copy.barred = !(is_newest ? now->head : head).is_trusted() || bundle::withdraws(now->head, head);
  if (const auto offer = offers_.find(head->name); offer != offers_.end() && offer->second.copy.get() == &copy) {
    offer->second.is_sound =
        (is_newest && now->phase == census::Phase::complete) || (now->sound && now->sound->id() == head.id());
  }
}

Response FileSite::list_bundles() {
  std::string text = heading("Bundles");
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, offer] : offers_) {
    if (!offer.copy->barred) text += item(name, false, fmt::format("v{}", offer.copy->head->number));
  }
  return {.type = kHtml, .body = std::move(text)};
}

Response FileSite::respond(const Request& request) {
  const std::string& path = request.path;
  if (path == "/") return list_bundles();
  if (!path.starts_with('/') || path.size() > 2 * bundle::kPathBytesMax) return not_found();
  const std::size_t name_ends = std::min(path.find('/', 1), path.size());
  const auto [copy, is_sound] = [&] {
    const std::scoped_lock lock(mutex_);
    const auto found = offers_.find(path.substr(1, name_ends - 1));
    return found != offers_.end() ? found->second : Offer{};
  }();
  if (!copy || copy->barred) return not_found();
  if (!is_sound || !copy->open()) return refusal(Error::Kind::damaged);
  const std::optional<std::uint32_t> entry = copy->find(path.substr(name_ends));
  if (!entry) return not_found();
  if (const Status allowed = copy->check(*entry); !allowed) return refusal(allowed.error().kind);
  if (copy->tree().entries()[*entry].kind == Kind::file) {
    // A bundle of one file has no name but its own, and a link's name may have no extension.
    return send_file(copy, *entry, request, type_of(*entry == 0 ? path : "/" + copy->tree().path(*entry)));
  }
  if (path.ends_with('/')) return list_folder(copy, *entry, path);
  return {.status = 302, .headers = {{"Location", url_encoded(disk::name_of(path)) + '/'}}};
}

}  // namespace kestrel::console
