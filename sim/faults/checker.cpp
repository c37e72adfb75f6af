#include "sim/faults/checker.hpp"

#include "core/base/overloaded.hpp"
#include "sim/faults/aftermath.hpp"
#include "sim/faults/commands.hpp"
#include "sim/top_of.hpp"
#include "store/records/paths.hpp"
#include "store/records/stuck_list.hpp"

namespace kestrel::sim {

namespace {

constexpr double kRehearsedShare = 0.15;   // of reports of progress, which get a power cut on a copy of the disk
constexpr double kQuestionedShare = 0.02;  // of the store's notices, at which `status` and `verify` are run
constexpr int kUnfinishedKept = 4;         // versions of a bundle

std::string difference(const FileTree& wanted, const FileTree& found) {
  const std::string lacking = first_difference(wanted, found);
  return lacking.empty() && found.size() > wanted.size() ? "there are files too many" : lacking;
}
constexpr Duration kShortageLasts = 5s;  // since a loss is announced when its room has already been freed

// Only packets of segments that a successor has too are copied. A quarter of the version is counted for them already.
std::uint64_t more_room_to_copy(const RealContent& content, const node::DiscardedEvent& discarded) {
  std::set<bundle::BlobRef> wanted;
  for (const auto& [id, version] : content.truths()) {
    if (version.head->name != discarded.head->name || id == discarded.head.id()) continue;
    if (!discarded.reason.starts_with(fmt::format("version {} ", version.head->number))) continue;
    for (const bundle::Segment& segment : version.index.segments) wanted.insert(segment.plain);
  }
  std::uint64_t bytes = 0;
  for (const bundle::Segment& segment : content.truth(discarded.head.id()).index.segments)
    bytes += wanted.contains(segment.plain) ? segment.plain.bytes : 0;
  bytes = std::min(bytes, discarded.bytes);
  return bytes - std::min(bytes, discarded.head->total_bytes / 4);
}

}  // namespace

Checker::Checker(Record& record, Host& host, std::uint64_t seed)
    : record_(record),
      history_(record.history),
      host_(host),
      storage_(dynamic_cast<DiskStorage&>(host.storage())),
      random_(seed),
      commands_random_(Random::mix(seed)) {
  host.taps.push_back(this);
  storage_.inspect = [this](Time now, const store::Notice& notice) { inspect(now, notice); };
}

void Checker::forget_reports() {
  harmed_ = records_harmed_ = true;
  reported_.clear();
  newest_.clear();
  stuck_.clear();
  finished_.clear();
}

void Checker::on_start(Time now, Host& /*host*/) {
  history_.record(now, host_, "start");
  if (storage_.disk.options().read_failure > 0) forget_reports();  // a record that cannot be read is a damaged one
  id_ = host_.status().id;
  check_installs(now, storage_.disk);
}

void Checker::on_stop(Time now, Host& /*host*/) {
  history_.record(now, host_, "stop");
  run_commands(now);
  checked_.clear();
  complete_.clear();
  known_.clear();
}

bool Checker::on_send(Time now, Host& /*host*/, const link::Address& to, Bytes& /*datagram*/) {
  if (record_.strangers.contains(to)) history_.violation(now, host_, "a stranger got a reply");
  return true;
}

void Checker::on_event(Time now, Host& /*host*/, const node::Event& event) {
  history_.record(now, host_, event);
  std::visit(Overloaded{
                 [&](const node::ProgressEvent& progress) { check_progress(now, progress.status); },
                 [&](const node::DiscardedEvent& discarded) {
                   // With room for the copy beside the version, packets are copied.
                   const bool is_needless = discarded.reason.find("takes those of its packets") != std::string::npos &&
                                            !lacks_room(now, more_room_to_copy(record_.content, discarded));
                   if (is_replaced(discarded, "replaces this one") && !is_needless) {
                     reported_[discarded.head.id()].replaced_bytes += discarded.bytes;
                     return;
                   }
                   const bool again = is_found_again(discarded);
                   reported_[discarded.head.id()].discarded_bytes += discarded.bytes;
                   if (harmed_ || polluted() || is_crowded_out(now, discarded) || again) return;
                   if (std::uint64_t& left = lost_to_thief_[discarded.head.id()]; left > 0 && left >= discarded.bytes)
                     return void(left -= discarded.bytes);
                   history_.violation(now, host_, "promise 2: it discards sound data: {}", discarded.reason);
                 },
                 [&](const node::CompleteEvent& done) {
                   lost_to_thief_.erase(done.head.id());
                   check_no_rollback(now, done.head);
                   finished_.insert_or_assign(done.head->name, done.head);
                   complete_[done.head.id()] = done.path;
                   if (checked_[done.head.id()] == done.path) return;
                   history_.violation(now, host_, "promise 1: {} is complete unchecked", version_name(done.head));
                 },
                 [&](const node::CulpritEvent& culprit) { check_accusation(now, culprit); },
                 [](const node::LogEvent&) {},
             },
             event);
}

void Checker::on_request(Time now, Host& /*host*/, store::Request& request) {
  std::visit(Overloaded{
                 [&](const store::PutPage& put) {
                   if (put.bytes) check_blob(now, put.page, put.bytes, "a page to store");
                 },
                 [&](const store::PutSegment& put) {
                   check_blob(now, truth(put.version).index.segments.at(put.segment).blob, put.bytes, "a segment");
                   check_resumes(now, put.version, put.segment);
                 },
                 [&](const store::SavePackets& save) {
                   check_packets(now, save.version, save.segment, save.form, save.packets);
                   // A broadcast's packets are logged without reading the earlier ones.
                   if (!save.spooled || known_[save.version].held.contains(save.segment))
                     check_resumes(now, save.version, save.segment);
                 },
                 [&](const store::Recall& recall) { known_[recall.version].unrecalled.erase(recall.segment); },
                 [](const auto&) {},
             },
             request);
}

bool Checker::on_notice(Time now, Host& /*host*/, store::Notice& notice) {
  std::visit(Overloaded{
                 [&](const store::Opened& opened) {
                   if (record_.forged_withdrawal == opened.head.id() && opened.head.is_trusted())
                     obey_thief(opened.head);
                   known_.erase(opened.head.id());
                   complete_.erase(opened.head.id());
                 },
                 [&](const store::Lent& lent) { complete_.erase(lent.version); },
                 [&](const store::Planned& plan) {
                   for (std::uint32_t segment = 0; segment < plan.segments->size(); ++segment) {
                     if (plan.held.test(segment)) known_[plan.version].held.insert(segment);
                     if (plan.saved.test(segment) && !plan.local.test(segment)) {
                       known_[plan.version].unrecalled.insert(segment);
                     }
                   }
                 },
                 [&](const store::Lost& lost) {
                   for (const std::uint32_t segment : lost.segments) known_[lost.version].held.erase(segment);
                   complete_.erase(lost.version);
                 },
                 [&](const store::Blocked& blocked) {
                   record_.ailing.insert(id_);
                   note_full_disk(blocked);
                   run_commands(now);
                 },
                 [&](const store::BlobRead& read) {
                   if (read.bytes) check_blob(now, read.blob, read.bytes, "a blob to serve");
                   if (!read.bytes && harmed_) record_.ailing.insert(id_);
                 },
                 [&](const store::Recalled& recalled) {
                   check_packets(now, recalled.version, recalled.segment, recalled.form, recalled.packets);
                 },
                 [](const auto&) {},
             },
             notice);
  return true;
}

void Checker::inspect(Time now, const store::Notice& notice) {
  look_at_room(now);
  if (const auto* completed = std::get_if<store::Completed>(&notice)) check_completed(now, *completed);
  if (const auto* lost = std::get_if<store::Lost>(&notice)) counted_.erase(lost->version);
  const auto* watched = std::get_if<store::Watched>(&notice);
  if (watched != nullptr && watched->sound) check_completed(now, {watched->version, watched->path});
  if (commands_random_.chance(kQuestionedShare) && now >= question_at_) {
    question_at_ = now + record_.between_questions;
    run_commands(now);
  }
  const auto* progress = std::get_if<store::Progress>(&notice);
  if (progress == nullptr || progress->saved_bytes == 0 || harmed_ || !random_.chance(kRehearsedShare)) return;
  const auto copy = after_power_cut(storage_, random_);
  check_installs(now, copy->disk);
  if (record_.forged.contains(truth(progress->version).head->name)) return;  // an untrusted version is not served
  const std::string problem = check_recovery(*copy, truth(progress->version), *progress, polluted());
  if (!problem.empty()) history_.violation(now, host_, "promise 2: after a power cut now: {}", problem);
}

// A disk that was full from the first start, or that has failed in other ways, may have taken no word of it.
void Checker::note_full_disk(const store::Blocked& blocked) {
  if (!blocked.reason || blocked.reason->kind != Error::Kind::no_space) return;
  const auto list = storage_.disk.outside().stat(records::paths::stuck(storage_.config.state));
  if (storage_.disk.counts().failed_changes > 0 || !list || list->size < records::StuckList::kFileBytes) return;
  stuck_.insert_or_assign(truth(blocked.version).head->name, truth(blocked.version).head);
}

void Checker::run_commands(Time now) {
  Expected expected{.harmed = harmed_, .known = newest_, .forged = record_.forged};
  for (const auto& [name, head] : stuck_) {
    if (!expected.known.contains(name) || head.supersedes(expected.known.at(name)))
      expected.known.insert_or_assign(name, head);
  }
  for (const auto& [version, reported] : reported_) {
    if (!harmed_ && !polluted())
      expected.saved[version] =
          reported.saved_bytes - std::min(reported.saved_bytes, reported.discarded_bytes + reported.replaced_bytes);
  }
  std::erase_if(expected.known, [&](const auto& entry) { return record_.forged.contains(entry.first); });
  const std::string problem =
      check_commands(storage_.disk, storage_.config, record_.content, expected, commands_random_);
  if (!problem.empty()) history_.violation(now, host_, "{}", problem);
}

void Checker::check_completed(Time now, const store::Completed& completed) {
  const Truth& wanted = truth(completed.version);
  const std::string in_out = name_at(storage_.disk, out_path(wanted.head));
  const std::string& path = wanted.head->withdrawn ? in_out : completed.path;
  if (path != in_out && storage_.disk.outside().stat(in_out)) {
    history_.violation(now, host_, "promise 1: {} is complete, but programs read {}", version_name(wanted.head),
                       in_out);
  }
  const auto compare = [&](MemoryDisk& disk, std::string_view when) {
    const std::string problem = difference(wanted.tree, read_tree(disk, path));
    if (problem.empty()) return;
    history_.violation(now, host_, "promise 1: {} is complete, but {}{}", version_name(wanted.head), when, problem);
  };
  compare(storage_.disk, "");
  MemoryDisk medium;
  medium.restore(storage_.disk.snapshot());
  medium.cut_power(1);
  compare(medium, "on the medium ");
  if (!harmed_) compare(after_power_cut(storage_, random_)->disk, "after a power cut ");
  medium.restore(storage_.disk.snapshot());
  medium.cut_power(0);
  if (!harmed_) compare(medium, "with nothing unsynced kept, ");
  checked_[completed.version] = counted_[completed.version] = completed.path;
  if (path == in_out) installed_.insert_or_assign(path, wanted.head);
}

bool Checker::holds(const bundle::VersionId& version) const {
  return finished(version) && counted_.contains(version) &&
         difference(truth(version).tree, read_tree(storage_.disk, counted_.at(version))).empty();
}

void Checker::check_files(Time now, const bundle::VersionId& version) {
  const Truth& wanted = truth(version);
  const std::string path = wanted.head->withdrawn ? out_path(wanted.head) : complete_.at(version);
  const std::string problem = difference(wanted.tree, read_tree(storage_.disk, path));
  if (!problem.empty()) history_.violation(now, host_, "promise 1: in the end {}", problem);
}

// An installed version is only ever replaced whole, by a newer one.
void Checker::check_installs(Time now, MemoryDisk& disk) {
  if (harmed_) return;
  for (const auto& [path, head] : installed_) {
    const FileTree found = read_tree(disk, path);
    const auto fits = [&, &old = head](const auto& entry) {
      return may_follow(entry.second.head, old) && entry.second.tree == found;
    };
    // An untrusted version loses its name. A link that leads nowhere shows programs nothing either.
    if (record_.forged.contains(head->name) && (found.empty() || !disk.outside().resolve(name_at(disk, path))))
      continue;
    if (std::ranges::any_of(record_.content.truths(), fits)) continue;
    history_.violation(now, host_, "{} is neither {} nor a newer version", path, version_name(head));
  }
}

void Checker::check_progress(Time now, const node::BundleStatus& status) {
  if (status.saved_bytes > 0) check_no_rollback(now, status.head);
  if (status.decoded_bytes > status.saved_bytes || status.saved_bytes > status.head->total_bytes) {
    history_.violation(now, host_, "{} decoded and {} saved bytes", status.decoded_bytes, status.saved_bytes);
  }
  Reported& before = reported_[status.head.id()];
  // Once a thief's version is untrusted, one that was complete and has been removed since may be fetched again.
  if (record_.forged.contains(status.head->name) && before.decoded_bytes == status.head->total_bytes) before = {};
  const auto fall = [](std::uint64_t from, std::uint64_t to) { return from - std::min(from, to); };
  const std::uint64_t saved_fall = fall(before.saved_bytes, status.saved_bytes);
  if (std::max(fall(saved_fall, before.replaced_bytes), fall(before.decoded_bytes, status.decoded_bytes)) >
      before.discarded_bytes) {
    history_.violation(now, host_, "promise 2: {} went back from {} saved and {} decoded bytes to {} and {}",
                       version_name(status.head), before.saved_bytes, before.decoded_bytes, status.saved_bytes,
                       status.decoded_bytes);
  }
  before = {status.saved_bytes, status.decoded_bytes,
            fall(before.discarded_bytes, fall(saved_fall, before.replaced_bytes)),
            fall(before.replaced_bytes, saved_fall)};
}

void Checker::check_no_failed_segments(Time now) {
  if (polluted() || host_.tally().segments_failed == 0) return;
  history_.violation(now, host_, "promise 3: a segment failed its hash, though nobody lied");
}

// An honest peer can pass on a liar's mixes, or offer what its damaged disk cannot give. To say so is no mistake.
void Checker::check_accusation(Time now, const node::CulpritEvent& culprit) {
  record_.accused.insert(culprit.peer);
  const auto says = [&](std::string_view word) { return culprit.reason.find(word) != std::string::npos; };
  if (record_.liars.contains(culprit.peer) || (polluted() && says("relaying"))) return;
  if (record_.ailing.contains(culprit.peer) && says("not deliver")) return;
  history_.violation(now, host_, "it accuses honest {}: {}", culprit.address.text(), culprit.reason);
}

// Only a version that has a successor may lose sound data.
bool Checker::is_replaced(const node::DiscardedEvent& discarded, std::string_view cause) const {
  return discarded.reason.find(cause) != std::string::npos &&
         (record_.forged.contains(discarded.head->name) ||
          record_.content.newest(discarded.head->name).head.supersedes(discarded.head));
}

// Unlike any other, that withdrawal is undone. Each version that it has removed may then be lost, once.
void Checker::obey_thief(const bundle::SignedHead& withdrawal) {
  for (const auto& [id, version] : record_.content.truths()) {
    // So is a later one that was signed with no word of it.
    const bool is_past = version.head->number > withdrawal->number &&
                         std::max(version.head->floor, version.head->last_withdrawal) >= withdrawal->number;
    if (version.head->name != withdrawal->name || is_past) continue;
    reported_.erase(id);
    lost_to_thief_[id] = version.head->total_bytes;
  }
}

bool Checker::may_follow(const bundle::SignedHead& head, const bundle::SignedHead& earlier) const {
  return record_.forged.contains(earlier->name) || !earlier.supersedes(head);
}

// Beside what is there, the largest version of each bundle might have to fit, with its records.
void Checker::look_at_room(Time now) {
  if (spare_bytes_) spare_until_[*std::exchange(spare_bytes_, {})] = now;
  if (storage_.disk.options().capacity_bytes == MemoryDisk::Options{}.capacity_bytes) return;
  std::map<std::string, std::uint64_t> largest;
  for (const auto& [id, version] : record_.content.truths()) {
    std::uint64_t& bytes = largest[version.head->name];
    bytes = std::max(bytes, version.head->total_bytes + version.tree.size() * SparseBytes::kBlockBytes);
  }
  std::uint64_t needed = 0;
  for (const auto& [name, bytes] : largest) needed += bytes + bytes / 4 + bytes / 32;
  if (const auto free = storage_.disk.outside().free_bytes("/"))
    spare_bytes_ = static_cast<std::int64_t>(*free) - static_cast<std::int64_t>(needed);
}

bool Checker::lacks_room(Time now, std::uint64_t more_bytes) const {
  const auto was_short = [&](const auto& it) {
    return std::cmp_less(it.first, more_bytes) && it.second > now - kShortageLasts;
  };
  return (spare_bytes_ && std::cmp_less(*spare_bytes_, more_bytes)) || std::ranges::any_of(spare_until_, was_short);
}

// A disk that was too full to record a loss has it found again.
bool Checker::is_found_again(const node::DiscardedEvent& discarded) const {
  const auto before = reported_.find(discarded.head.id());
  const bool is_announced = before != reported_.end() && before->second.discarded_bytes >= discarded.bytes;
  return tight_ && is_announced;
}

// Its decoded bytes may go only from a full disk, or from one that has more unfinished versions than are kept.
bool Checker::is_crowded_out(Time now, const node::DiscardedEvent& discarded) const {
  const auto versions = std::ranges::count(record_.content.truths(), discarded.head->name,
                                           [](const auto& entry) { return entry.second.head->name; });
  return is_replaced(discarded, "room is needed") && (lacks_room(now) || versions > kUnfinishedKept);
}

// A peer may turn to an older version than one that it has begun, but not below that one's floor.
void Checker::check_no_rollback(Time now, const bundle::SignedHead& head) {
  if (record_.forged.contains(head->name)) return;
  bundle::SignedHead& newest = newest_.try_emplace(head->name, head).first->second;
  if (head.supersedes(newest)) newest = head;
  const auto finished = finished_.find(head->name);
  if (finished != finished_.end() && finished->second.supersedes(head)) {
    history_.violation(now, host_, "it went back from {} to {}", version_name(finished->second), version_name(head));
  }
  if (head->number < newest->floor) {
    history_.violation(now, host_, "{} is below the floor of {}", version_name(head), version_name(newest));
  }
}

void Checker::check_packets(Time now, const bundle::VersionId& version, std::uint32_t segment, bundle::Form form,
                            const std::vector<code::Packet>& packets) {
  const auto sound = [&](const code::Packet& packet) { return is_true_mix(truth(version), segment, form, packet); };
  if (polluted() || std::ranges::all_of(packets, sound)) return;
  history_.violation(now, host_, "promise 3: a packet is no mix of segment {} of {}", segment,
                     version_name(truth(version).head));
}

void Checker::check_blob(Time now, const bundle::BlobRef& blob, const SharedBytes& bytes, std::string_view where) {
  const crypto::Hash hash = crypto::hash(blob.by, *bytes);
  if (std::equal(hash.begin(), hash.begin() + bundle::kShortHashBytes, blob.hash.begin())) return;
  history_.violation(now, host_, "promise 1: {} has wrong bytes", where);
}

void Checker::check_resumes(Time now, const bundle::VersionId& version, std::uint32_t segment) {
  const Known& known = known_[version];
  if (known.held.contains(segment) || known.unrecalled.contains(segment)) {
    history_.violation(now, host_, "promise 4: segment {} of {} is fetched anew, whatever the disk has of it", segment,
                       version_name(truth(version).head));
  }
}

}  // namespace kestrel::sim
