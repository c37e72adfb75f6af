#include "store/store.hpp"

#include <deque>

#include "base/overloaded.hpp"
#include "store/claim.hpp"
#include "store/keeper.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

// Background work, which includes commits, gets a turn after this many requests in a row.
constexpr int kRequestsInARowMax = 8;

// How long all work waits for a ledger that the disk cannot read, before the readable parts must do.
constexpr Duration kUnreadablePatience = 60s;

// On a machine that has never published, Config::publish_poll is stretched by this much, to spare its battery.
constexpr int kIdlePollFactor = 5;

class Inbox {
 public:
  void push(Request request) {
    const std::scoped_lock lock(mutex_);
    requests_.push_back(std::move(request));
  }
  [[nodiscard]] bool next_is_adopt() const {
    const std::scoped_lock lock(mutex_);
    return !requests_.empty() && std::holds_alternative<Adopt>(requests_.front());
  }
  std::optional<Request> pop() {
    const std::scoped_lock lock(mutex_);
    if (requests_.empty()) return std::nullopt;
    std::optional<Request> request = std::move(requests_.front());
    requests_.pop_front();
    return request;
  }
  [[nodiscard]] bool empty() const {
    const std::scoped_lock lock(mutex_);
    return requests_.empty();
  }

 private:
  mutable std::mutex mutex_;
  std::deque<Request> requests_;
};

}  // namespace

class Store::Parts {
 public:
  Parts(disk::FileSystem& disk, Config config, Outputs& outputs, Claim claim)
      : config_(std::move(config)),
        claim_(std::move(claim)),
        server_(disk, outputs),
        whole_sync_(disk),
        context_{disk, config_, outputs, server_, whole_sync_, publications_} {}

  [[nodiscard]] const crypto::Secret& identity() const { return claim_.identity(); }

  void submit(Request request) {
    const bool is_read = std::holds_alternative<ReadSegment>(request) || std::holds_alternative<ReadPage>(request);
    (is_read ? reads_ : work_).push(std::move(request));
    context_.outputs.wake(is_read ? Lane::serve : Lane::work);
  }

  Time serve(Time now) {
    const std::optional<Request> request = reads_.pop();
    if (!request) return kNever;
    if (const auto* page = std::get_if<ReadPage>(&*request)) server_.answer(*page);
    if (const auto* segment = std::get_if<ReadSegment>(&*request)) server_.answer(*segment);
    return reads_.empty() ? kNever : now;
  }

  Time work(Time now) {
    // An Adopt must be judged against every version on the disk, even one that was published a moment ago.
    if (now >= look_at_ || (unreadable_since_ == kNever && work_.next_is_adopt())) {
      claim_.show_running();
      const bool patient = now - kUnreadablePatience < unreadable_since_;
      const bool all_read = look_for_versions(patient ? Unreadable::fail : Unreadable::skip);
      look_at_ = now + config_.publish_poll * (publications_.empty() ? kIdlePollFactor : 1);
      unreadable_since_ = all_read ? kNever : std::min(unreadable_since_, now);
    }
    if (unreadable_since_ != kNever) return look_at_;
    for (auto& [name, keeper] : keepers_) {
      if (keeper.opened()) continue;
      keeper.step(now);
      return now;
    }
    for (const Server::Doubt& doubt : server_.take_doubts()) {
      if (Keeper* keeper = keeper_of(doubt.version)) keeper->doubt(doubt.segment);
    }
    if (requests_in_a_row_++ < kRequestsInARowMax && handle_request()) return now;
    requests_in_a_row_ = 0;
    Time next = look_at_;
    for (auto& [name, keeper] : keepers_) next = std::min(next, keeper.step(now));
    return work_.empty() ? next : now;
  }

  void flush(Time now, Pruning pruning) {
    while (!work_.empty() && work(now) <= now) continue;
    for (auto& [name, keeper] : keepers_) {
      keeper.flush();
      while (pruning == Pruning::finish && keeper.prune()) continue;
    }
  }

 private:
  // Returns whether every version on the disk has been read.
  bool look_for_versions(Unreadable unreadable) {
    const auto folders = context_.disk.list(paths::versions(config_.state));
    if (!folders) return folders.error().kind == Error::Kind::not_found;
    bool all = true;
    for (const disk::Entry& folder : *folders) {
      if (known_.contains(folder.name)) continue;
      auto ledger = read_ledger(context_.disk, config_.state, folder.name, unreadable);
      if (ledger) {
        known_.insert(folder.name);
        if (ledger->publisher == config_.publisher) add(std::move(*ledger));
      } else if (ledger.error().kind == Error::Kind::io && unreadable == Unreadable::fail) {
        all = false;
      } else if (ledger.error().kind != Error::Kind::not_found) {  // which may be a publication that is under way
        if (!reported_.insert(folder.name).second) continue;
        context_.outputs.notify(Remark{ledger.error().message + ", so that version is left out"});
        if (ledger.error().kind != Error::Kind::denied) known_.insert(folder.name);
      }
    }
    return all;
  }

  void add(Ledger ledger) {
    if (ledger.place == Place::published) {
      publications_.push_back({paths::version(config_.state, ledger.head.id()), ledger.path});
    }
    const std::string name = ledger.head->name;
    if (!config_.only_name.empty() && name != config_.only_name) return;
    keepers_.try_emplace(name, context_).first->second.add(std::move(ledger));
  }

  void adopt(const bundle::SignedHead& head) {
    const auto keeper = keepers_.find(head->name);
    if (keeper != keepers_.end() && !head.supersedes(keeper->second.newest())) return;
    known_.insert(to_hex(head.id()));
    add(Ledger::empty(config_.publisher, head));
  }

  Keeper* keeper_of(const VersionId& version) {
    const auto found = std::ranges::find(keepers_, version, [](auto& named) { return named.second.newest().id(); });
    return found == keepers_.end() ? nullptr : &found->second;
  }

  bool handle_request() {
    const std::optional<Request> next = work_.pop();
    if (!next) return false;
    std::visit(Overloaded{[&](const Adopt& request) { adopt(request.head); }, [](const ReadSegment&) {},
                          [](const ReadPage&) {},
                          [&]<class Kind>(const Kind& request) {
                            if (Keeper* keeper = keeper_of(request.version)) {
                              keeper->handle(request);
                            } else if constexpr (std::is_same_v<Kind, PutSegment>) {
                              context_.outputs.notify(Stored{request.version, request.segment});
                            }
                          }},
               *next);
    return true;
  }

  Config config_;
  Claim claim_;
  Server server_;
  WholeSync whole_sync_;
  std::vector<Publication> publications_;
  Context context_;
  Inbox reads_, work_;

  // The work lane's own.
  std::map<std::string, Keeper> keepers_;
  std::set<std::string> known_, reported_;  // folders of versions
  Time unreadable_since_ = kNever;
  Time look_at_ = kLongAgo;
  int requests_in_a_row_ = 0;
};

Result<std::unique_ptr<Store>> Store::open(disk::FileSystem& disk, Config config, Outputs& outputs) {
  Claim claim = KESTREL_TRY(Claim::take(disk, config));
  return std::unique_ptr<Store>(new Store(std::make_unique<Parts>(disk, std::move(config), outputs, std::move(claim))));
}

Store::Store(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}
Store::~Store() = default;

const crypto::Secret& Store::identity() const { return parts_->identity(); }
void Store::submit(Request request) { parts_->submit(std::move(request)); }
Time Store::step(Lane lane, Time now) { return lane == Lane::serve ? parts_->serve(now) : parts_->work(now); }
void Store::flush(Time now, Pruning pruning) { parts_->flush(now, pruning); }

}  // namespace kestrel::store
