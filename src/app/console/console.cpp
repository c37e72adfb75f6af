#include "app/console/console.hpp"

#include <charconv>

#include "app/console/csv.hpp"
#include "app/console/json.hpp"
#include "app/console/metrics.hpp"
#include "app/console/roster_file.hpp"

namespace kestrel::console {
namespace {

struct Asset {
  std::string_view path, type, body;
};
constexpr std::array kAssets{
    Asset{
        "/",
        "text/html; charset=utf-8",
#include "embedded/index.html.inc"
    },
    Asset{
        "/page.css",
        "text/css; charset=utf-8",
#include "embedded/page.css.inc"
    },
    Asset{
        "/page.js",
        "text/javascript; charset=utf-8",
#include "embedded/page.js.inc"
    },
};

Response unanswered() { return {.status = 503, .body = "This peer is stopping, or too busy to answer.\n"}; }
Response metrics(std::string text) {
  return {.type = "text/plain; version=0.0.4; charset=utf-8", .body = std::move(text)};
}

template <class Whole = std::uint32_t>
Result<Whole> whole_number(const std::string& name, std::string_view text) {
  Whole number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc{} || end != text.end())
    return failure(Error::Kind::bad_input, "'{}' takes a whole number.", name);
  return number;
}

bool is_state(std::string_view text) {
  for (std::size_t i = 0; i < verdict::kStateCount; ++i) {
    if (text == name_of(static_cast<verdict::State>(i))) return true;
  }
  return text == kWaitingState || text == kOffState || text == kMissingState;
}

// A misspelt goal must not be passed over, as the verdict would then answer another question.
Status read_query(const Request& request, verdict::Goal& goal, Listing& listing) {
  for (const auto& [name, text] : request.query) {
    if (request.query.count(name) > 1)
      return failure(Error::Kind::bad_input, "The address takes each parameter only once. Ask for each value apart.");
    if (name == "expect") {
      goal.expected = KESTREL_TRY(whole_number(name, text));
    } else if (name == "bundle") {
      goal.bundle = text;
    } else if (name == "version") {
      goal.version = KESTREL_TRY(whole_number<std::uint64_t>(name, text));
    } else if (name == "forget") {
      goal.forget_after = std::chrono::seconds(KESTREL_TRY(whole_number(name, text)));
    } else if (name == "limit") {
      listing.limit = KESTREL_TRY(whole_number(name, text));
    } else if (name == "skip") {
      listing.skip = KESTREL_TRY(whole_number(name, text));
    } else if (name == "site") {
      goal.site = text;
    } else if (name == "live") {
      goal.live = KESTREL_TRY(whole_number(name, text)) != 0;
    } else if (name == "unfinished") {
      listing.unfinished = KESTREL_TRY(whole_number(name, text)) != 0;
    } else if (name == "search") {
      listing.search = text;
    } else if (name == "state") {
      if (!is_state(text))
        return failure(Error::Kind::bad_input, "'state' takes a state as the JSON spells it, such as disk_full.");
      listing.state = text;
    } else {
      return failure(Error::Kind::bad_input,
                     "The address takes only expect, site, live, bundle, version, forget, limit, skip, search, state "
                     "and unfinished.");
    }
  }
  return {};
}

}  // namespace

Response Console::respond(Time now, const Request& request) {
  if (const auto* asset = std::ranges::find(kAssets, request.path, &Asset::path); asset != kAssets.end()) {
    return {.type = std::string(asset->type), .body = std::string(asset->body)};
  }
  if (request.path == "/fleet.json" || request.path == "/fleet.csv" || request.path == "/metrics/fleet")
    return fleet(now, request);
  if (request.path != "/metrics")
    return {.status = 404, .body = "Try /, /fleet.json, /fleet.csv, /metrics or /metrics/fleet.\n"};
  const auto status = source_.status();
  return status ? metrics(peer_metrics(*status)) : unanswered();
}

Response Console::fleet(Time now, const Request& request) {
  verdict::Goal goal;
  Listing listing;
  if (const Status read = read_query(request, goal, listing); !read)
    return {.status = 400, .body = read.error().message + '\n'};
  Result<verdict::RosterFile> roster =
      request.body ? verdict::parse_roster(as_bytes(*request.body)) : verdict::RosterFile{};
  if (!roster) return {.status = 400, .body = fmt::format("The roster {}.\n", roster.error().message)};
  goal.roster = std::move(roster->machines);
  goal.passed_over = std::move(roster->passed_over);
  std::optional<census::View> view = source_.view(goal.live);
  if (!view) return unanswered();
  if (view->settled && history_.is_due(now)) history_.add(now, verdict::assess(*view, {}).fleet);
  verdict::Assessment assessment = verdict::assess(std::move(*view), goal);
  for (const std::string& warning : warnings_of(*roster)) assessment.summary += fmt::format(" Note: {}.", warning);
  if (request.path == "/metrics/fleet") return metrics(fleet_metrics(assessment));
  // Rows alone cannot say that there may be more.
  if (request.path == "/fleet.csv" && !assessment.has_all_rows())
    return {.status = 503,
            .body = "The count is not whole yet, so this list could leave machines out. Try again shortly.\n"};
  // Without a byte order mark, Excel does not read it as UTF-8.
  if (request.path == "/fleet.csv")
    return {.type = "text/csv; charset=utf-8", .body = "\uFEFF" + to_csv(assessment, listing)};
  return {.type = "application/json", .body = to_json(now, assessment, listing, &history_) + '\n'};
}

}  // namespace kestrel::console
