#include "store/store.hpp"

#include <set>

#include "core/base/spacing.hpp"
#include "store/bundle_jobs.hpp"
#include "store/claim.hpp"
#include "store/dropped_bundle.hpp"
#include "store/installing/switch.hpp"
#include "store/lookout.hpp"
#include "store/quarantine.hpp"
#include "store/records/heads_by_key.hpp"
#include "store/records/paths.hpp"
#include "store/records/trust_files.hpp"
#include "store/shown_head.hpp"
#include "store/sideline.hpp"

namespace kestrel::store {
namespace {

// On a machine that has never published, Config::publish_poll is stretched by this much, to spare its battery.
constexpr int kIdlePollFactor = 5;
// A look lists every version, so the pause grows with each so many bundles.
constexpr int kBundlesPerPoll = 100;

constexpr Duration kLedgerPatience = 500ms;  // well within the time for which `status` waits for a record

constexpr Duration kReviewEvery = 2s;

// An exit does not wait for a step that has taken this long. To leave it unfinished equals a kill.
constexpr Duration kClosePatience = 5s;

}  // namespace

class Store::Parts {
 public:
  Parts(disk::FileSystem& disk, Config config, Outputs& outputs, Claim claim)
      : config_(std::move(config)),
        claim_(std::move(claim)),
        outputs_(outputs),
        lanes_(outputs),
        whole_sync_(disk),
        originals_(disk, config_, outputs, lanes_.work),
        room_(disk, config_),
        stuck_(disk, config_.state, config_.publisher, unsaved_choice(disk, config_)),
        installed_(disk, config_.state),
        sideline_(disk, config_, crypto::public_key(claim_.identity()), outputs, stuck_),
        shared_{disk, config_, whole_sync_, originals_, room_, stuck_, installed_, foreign_, bundle_count_},
        look_job_(lanes_.work.add({[this](Time now) { return look(now); }})),
        search_job_(lanes_.work.add({[this](Time now) { return search_out(now); }})),
        dropped_job_(lanes_.work.add({[this](Time now) { return offer_dropped(now); }})),
        lookout_job_(lanes_.work.add({[this](Time now) { return look_out(now); }})) {
    room_.set_records(trust_);
    const auto is_taken = [&](const bundle::SignedHead& it) { return sideline_.choice().takes(it) || it->withdrawn; };
    // A version that is not taken never gets a ledger, and would keep the list full for good.
    const bool is_crowded = config_.only_name.empty() && stuck_.is_full();
    for (const bundle::SignedHead& head : stuck_.heads()) {
      if (is_taken(head)) heard_.push_back({head, Adopt{head}});
      if (!is_taken(head) && is_crowded) stuck_.clear(head);
    }
    lanes_.work.wake(look_job_);
    ask_for_search();
    lanes_.work.wake(lanes_.work.add({[this](Time now) { return review_claim(now); }}));
    lanes_.work.wake(lanes_.work.add({[this](Time /*now*/) {
      room_.open();
      return kNever;
    }}));
  }

  Parts(const Parts&) = delete;
  Parts& operator=(const Parts&) = delete;
  ~Parts() { room_.close(); }

  [[nodiscard]] const crypto::Secret& identity() const { return claim_.identity(); }

  void submit(Request request) {
    std::visit(
        [&](const auto& kind) {
          if constexpr (requires { kind.head; }) {
            heads_.push({kind.head, request});
            lanes_.work.wake(look_job_);
          } else if constexpr (requires { kind.heads; }) {
            passes_.push(kind);
            lanes_.work.wake(look_job_);
          } else if constexpr (requires { kind.records; }) {
            trusts_.push(kind);
            lanes_.work.wake(look_job_);
          } else if (BundleJobs* bundle = bundle_of(kind.version)) {
            bundle->submit(std::move(request));
          } else {
            decline(outputs_, request);
          }
        },
        request);
  }

  Time step(Lane lane, Time now) { return lanes_.step(lane, now); }

  void set_closing(std::optional<Pruning> closing) {
    lanes_.closing = closing;
    lanes_.work.wake_all();
  }
  [[nodiscard]] bool closed(Time now) const { return lanes_.work.idle(now - kClosePatience); }

 private:
  struct Head {
    bundle::SignedHead head;
    Request request;
  };

  // Hands new versions to their bundles. One from the swarm must be judged against every version on the disk, even one
  // that was published a moment ago.
  Time look(Time now) {
    take_trust();
    if (now < look_at_ && !lanes_.closing.load()) return look_at_;
    look_at_ = now + spacing_of_looks(bundles_.size());
    claim_.show_running();
    take_passes();
    for (Head& heard : heads_.take_all()) {
      if (bundles_.contains(heard.head->name) && !heard.head->patch && !known_.contains(to_hex(heard.head.id())))
        unrecorded_.emplace(now + kLedgerPatience, heard.head);
      heard_.push_back(std::move(heard));
    }
    list_unrecorded(now);
    take_trust();  // which may have come just before those heads
    const bool patient = now - kUnreadablePatience < unreadable_since_;
    const bool all_read = read_new_ledgers(patient ? records::Unreadable::fail : records::Unreadable::skip);
    unreadable_since_ = all_read ? kNever : std::min(unreadable_since_, now);
    if (all_read) {
      for (auto& [name, ledgers] : std::exchange(found_, {})) {
        hand_over(sideline_.sift(name, ledgers, bundles_.contains(name)));
        if (!sideline_.choice().asks_for(name) && !bundles_.contains(name)) note_dropped(name, std::move(ledgers));
      }
      if (take_findings() || !passed_.empty()) aim_lookout();
      for (const bundle::SignedHead& head : std::exchange(passed_, {})) {
        by_key_.add(head);
        if (sideline_.must_adopt(head)) heard_.push_back({head, Adopt{head}});
      }
      for (const bundle::SignedHead& head : shown_.take_all()) {
        if (is_news(head)) heard_.push_back({head, Adopt{head}});
      }
      for (Head& heard : std::exchange(heard_, {})) {
        heard.head.weigh(*trust_);
        const bool may_be_in_out = std::holds_alternative<Remember>(heard.request);
        if (!concerns(heard.head) || !(heard.head.is_trusted() || may_be_in_out)) continue;
        hand_over(sideline_.release(heard.head));
        route(heard.head).submit(std::move(heard.request));
      }
    }
    std::ignore = by_key_.save(shared_.disk, config_.state, *trust_);
    if (lanes_.closing.load()) return kNever;
    const Duration pause =
        config_.publish_poll * (has_published_ ? 1 : kIdlePollFactor) * (1 + std::ssize(bundles_) / kBundlesPerPoll);
    return std::min(now + pause, unrecorded_.empty() ? kNever : unrecorded_.begin()->first);
  }

  // A bundle's job may be held up for long. After a kill meanwhile, its old version must not pass for the newest.
  void list_unrecorded(Time now) {
    std::vector<bundle::SignedHead> heads;
    while (!unrecorded_.empty() && (unrecorded_.begin()->first <= now || lanes_.closing.load())) {
      bundle::SignedHead head = std::move(unrecorded_.extract(unrecorded_.begin()).mapped());
      if (!shared_.disk.stat(paths::ledger(paths::version(config_.state, head.id())))) heads.push_back(std::move(head));
    }
    if (!heads.empty()) stuck_.note_heard(heads);
  }

  void take_trust() {
    for (const Trust& news : trusts_.take_all()) {
      trust_ = news.records;
      room_.set_records(trust_);
      for (auto& [name, bundle] : bundles_) bundle.submit(news);
      for (std::vector<Ledger>& ledgers : sideline_.release_untrusted(*trust_)) hand_over(std::move(ledgers));
      ask_for_search();
    }
  }

  void ask_for_search() {
    if (trust_->retired().empty() && (has_looked_ || !config_.only_name.empty())) return;
    searches_.push({trust_});
    lanes_.work.wake(search_job_);
  }

  // After the loss of the state folder, or when another machine's drive comes, only the output folder may know of a
  // version. So it is searched at the start, and whenever its list of bundles is another. That may hang.
  Time search_out(Time now) {
    for (const Trust& news : searches_.take_all()) search_by_ = news.records, searched_.reset();
    if (!search_by_) return kNever;
    const disk::Stat list =
        shared_.disk.stat(disk::join(config_.out, records::paths::kVersionsFolder)).value_or(disk::Stat{});
    if (list != searched_) {
      const auto heads = read_shown_heads(shared_.disk, config_);
      for (const bundle::SignedHead& head : heads.value_or(std::vector<bundle::SignedHead>{})) {
        const bool is_retired = head.validity(*search_by_) == trust::Validity::retired;
        is_retired ? submit(Remember{head}) : shown_.push(head);
        if (!is_retired && concerns(head)) mend_link(head);
      }
      const bool is_done = heads && (search_by_->retired().empty() || hide_headless_trees(shared_, outputs_));
      searched_ = is_done ? std::optional(list) : std::nullopt;
    }
    return lanes_.closing.load() ? kNever : now + kReviewEvery;
  }

  // With no ledgers, it has a job of its own from now on.
  void note_dropped(const std::string& name, std::vector<Ledger> ledgers) {
    dropped_news_.push({name, std::move(ledgers)});
    lanes_.work.wake(dropped_job_);
  }

  Time offer_dropped(Time now) {
    for (auto& [name, ledgers] : dropped_news_.take_all()) {
      dropped_.erase(name);
      if (!ledgers.empty()) dropped_.try_emplace(name, shared_, outputs_, std::move(ledgers));
    }
    if (dropped_.empty() || lanes_.closing.load()) return kNever;
    return std::ranges::any_of(dropped_, [&](auto& it) { return it.second.step(now); }) ? now : now + kReviewEvery;
  }

  // A bundle's job makes the link only for the version that it works on, and one that is left out has no job.
  void mend_link(const bundle::SignedHead& head) {
    Server server(shared_.disk, outputs_);
    inspect::Proofs proofs;
    const Context context{shared_, outputs_, server, proofs};
    std::ignore = Switch(context, head).mend_link(sideline_.choice().asks_for(head->name), [&] {
      return counts_here(shared_.disk, config_, head);
    });
  }

  Time look_out(Time now) {
    if (lookout_.is_idle() || lanes_.closing.load()) return kNever;
    for (Lookout::Finding& finding : lookout_.look(shared_.disk, config_)) findings_.push(std::move(finding));
    lanes_.work.wake(look_job_);
    return now + kReviewEvery;
  }

  // Once the store works on a bundle that is asked for, that removes what it can, and tells the Node of the rest. The
  // job of one that is left out may have no trusted version to go by.
  [[nodiscard]] bool is_for_lookout(bundle::SignedHead head) const {
    head.weigh(*trust_);
    const bool has_own_job = bundles_.contains(head->name) && sideline_.choice().asks_for(head->name);
    return head->floor > 0 && head.is_trusted() && concerns(head) && !has_own_job;
  }

  void aim_lookout() {
    std::vector<bundle::SignedHead> heads;
    std::ranges::copy_if(sideline_.heads(), std::back_inserter(heads), std::bind_front(&Parts::is_for_lookout, this));
    lookout_.watch(heads);
    if (!heads.empty()) lanes_.work.wake(lookout_job_);
  }

  // Returns whether one was out of date.
  bool take_findings() {
    auto findings = findings_.take_all();
    const bool outdated = std::erase_if(findings, [&](const auto& it) { return !is_for_lookout(it.head); }) > 0;
    for (const auto& [head, any] : findings) {
      const auto [told, is_new] = told_of_leftovers_.try_emplace(head->name, any);
      if (std::exchange(told->second, any) != any || is_new) outputs_.notify(Leftovers{head->name, any});
      if (any && !sideline_.choice().asks_for(head->name) && !bundles_.contains(head->name))
        heard_.push_back({head, Adopt{head}});
    }
    return outdated;
  }

  void take_passes() {
    if (!std::exchange(has_looked_, true) && !sideline_.heads().empty())
      outputs_.notify(Passed{passed_ = sideline_.heads()});
    for (const Pass& pass : passes_.take_all()) {
      sideline_.take(pass);
      passed_.insert(passed_.end(), pass.heads.begin(), pass.heads.end());
    }
    sideline_.save();
  }

  // They are of one bundle.
  void hand_over(std::vector<Ledger> ledgers) {
    BundleJobs* bundle = nullptr;
    for (Ledger& ledger : ledgers) {
      ledger.weigh(*trust_);  // again, since it may have been kept back
      bundle = &route(ledger.head);
    }
    if (bundle != nullptr) bundle->add(std::move(ledgers));
  }

  // A job of its own, so that an output folder which hangs does not hold up the look.
  Time review_claim(Time now) {
    if (lanes_.closing.load()) return kNever;
    claim_.review();
    return now + kReviewEvery;
  }

  // Returns whether every version on the disk has been read.
  bool read_new_ledgers(records::Unreadable unreadable) {
    const auto folders = shared_.disk.list(paths::versions(config_.state));
    const bool unlisted = !folders && folders.error().kind != Error::Kind::not_found;
    if (!std::exchange(was_unlisted_, unlisted) && unlisted)
      outputs_.notify(Remark{"no new version is taken for now: " + folders.error().message});
    if (!folders) return !unlisted;
    bool all = true;
    for (const disk::Entry& folder : *folders) {
      if (known_.contains(folder.name)) continue;
      auto ledger = records::read_saved_ledger(shared_.disk, config_.state, folder.name, unreadable);
      if (ledger) {
        known_.insert(folder.name);
        ledger->publisher == config_.publisher ? add(std::move(*ledger))
                                               : foreign_.note(ledger->head->name, folder.name);
      } else if (ledger.error().kind == Error::Kind::io && unreadable == records::Unreadable::fail) {
        all = false;
      } else if (ledger.error().kind != Error::Kind::not_found) {  // which may be a publication that is under way
        if (!reported_.insert(folder.name).second) continue;
        outputs_.notify(Remark{ledger.error().message + ", so that version is left out"});
        if (ledger.error().kind != Error::Kind::denied) known_.insert(folder.name);
      }
    }
    return all;
  }

  void add(Ledger ledger) {
    if (bundle_of(ledger.head.id()) != nullptr) return;  // its bundle has found it first
    const std::string& origin = ledger.place == Place::published ? ledger.path : ledger.origin;
    has_published_ |= !origin.empty();
    // Files that were moved out of the way of their own copy are not there any more.
    const bool replaced = (ledger.in_out() || ledger.switching) &&
                          (paths::within(origin, ledger.path) || paths::within(ledger.path, origin));
    if (!origin.empty() && !replaced && !ledger.head->withdrawn) {
      originals_.add_publication(ledger.head, origin);
    }
    if (ledger.in_out() && ledger.path == paths::installed(config_.out, ledger.head)) installed_.note(ledger);
    ledger.weigh(*trust_);
    if (concerns(ledger.head)) found_[ledger.head->name].push_back(std::move(ledger));
  }

  // Whether only the output folder tells of this bundle.
  [[nodiscard]] bool is_news(const bundle::SignedHead& head) const {
    const auto is_of_name = [&](const bundle::SignedHead& it) { return it->name == head->name; };
    return head.validity(*trust_) == trust::Validity::valid && sideline_.choice().takes(head) &&
           !bundles_.contains(head->name) && std::ranges::none_of(sideline_.heads(), is_of_name) &&
           std::ranges::none_of(heard_, is_of_name, &Head::head);
  }

  [[nodiscard]] bool concerns(const bundle::SignedHead& head) const {
    return config_.only_name.empty() || head->name == config_.only_name || config_.other_names.contains(head->name);
  }

  // From now on, requests about this version go to its bundle.
  BundleJobs& route(const bundle::SignedHead& head) {
    known_.insert(to_hex(head.id()));
    by_key_.add(head);
    const auto [entry, is_new] = bundles_.try_emplace(head->name, head->name, shared_, lanes_, outputs_,
                                                      std::bind_front(&Parts::add_route, this));
    BundleJobs& bundle = entry->second;
    bundle_count_ = static_cast<int>(bundles_.size());
    if (is_new) bundle.submit(Trust{trust_});
    if (is_new && !sideline_.choice().asks_for(head->name)) note_dropped(head->name, {});
    add_route(head.id(), bundle);
    return bundle;
  }

  void add_route(const VersionId& version, BundleJobs& bundle) {
    const std::scoped_lock lock(mutex_);
    routes_[version] = &bundle;
  }

  BundleJobs* bundle_of(const VersionId& version) {
    const std::scoped_lock lock(mutex_);
    const auto found = routes_.find(version);
    return found == routes_.end() ? nullptr : found->second;
  }

  Config config_;
  Claim claim_;
  Outputs& outputs_;
  Lanes lanes_;
  disk::WholeSync whole_sync_;
  Originals originals_;
  Room room_;
  records::StuckList stuck_;
  InstalledTrees installed_;
  ForeignVersions foreign_;
  Sideline sideline_;
  std::atomic<int> bundle_count_ = 0;
  Shared shared_;
  Schedule::JobId look_job_, search_job_, dropped_job_, lookout_job_;
  Lookout lookout_;
  Inbox<Lookout::Finding> findings_;
  Inbox<std::pair<std::string, std::vector<Ledger>>> dropped_news_;
  std::map<std::string, DroppedBundle> dropped_;  // that job's own
  Inbox<Head> heads_;
  Inbox<bundle::SignedHead> shown_;
  Inbox<Pass> passes_;
  Inbox<Trust> trusts_, searches_;
  trust::SharedRecords search_by_;  // these two are the search's own
  std::optional<disk::Stat> searched_;
  std::mutex mutex_;
  std::map<VersionId, BundleJobs*> routes_;

  // The look's own.
  trust::SharedRecords trust_ =
      records::read_trust(shared_.disk, config_.state, trust::Records::none(config_.publisher));
  records::HeadsByKey by_key_;
  std::map<std::string, BundleJobs> bundles_;
  std::map<std::string, std::vector<Ledger>> found_;  // these three wait while a ledger is unreadable
  std::vector<Head> heard_;
  std::map<std::string, bool> told_of_leftovers_;
  std::vector<bundle::SignedHead> passed_;
  std::multimap<Time, bundle::SignedHead> unrecorded_;  // updates, by when each should have a ledger
  std::set<std::string> known_, reported_;              // folders of versions
  Time unreadable_since_ = kNever, look_at_ = kLongAgo;
  bool has_looked_ = false, has_published_ = false, was_unlisted_ = false;
};

Result<std::unique_ptr<Store>> Store::open(disk::FileSystem& disk, Config config, Outputs& outputs) {
  Claim claim = KESTREL_TRY(Claim::take(disk, config));
  disk::FileSystem& claimed = claim.disk();
  return std::unique_ptr<Store>(
      new Store(std::make_unique<Parts>(claimed, std::move(config), outputs, std::move(claim))));
}

Store::Store(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}
Store::~Store() = default;

const crypto::Secret& Store::identity() const { return parts_->identity(); }
void Store::submit(Request request) { parts_->submit(std::move(request)); }
Time Store::step(Lane lane, Time now) { return parts_->step(lane, now); }
void Store::close(Pruning pruning) { parts_->set_closing(pruning); }
bool Store::closed(Time now) const { return parts_->closed(now); }

void Store::flush(Time now, Pruning pruning) {
  close(pruning);
  for (Time next = now; !closed(now);) next = step(Lane::work, next);
  parts_->set_closing(std::nullopt);
}

}  // namespace kestrel::store
