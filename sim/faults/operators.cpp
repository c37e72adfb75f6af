#include "sim/faults/operators.hpp"

#include "sim/faults/patching.hpp"
#include "sim/faults/trust_keeping.hpp"
#include "sim/must.hpp"

namespace kestrel::sim {

namespace {

// What a command learns over the peer's control socket.
class PeerOfHost final : public publish::RunningPeer {
 public:
  PeerOfHost(Host& host, Time now) : host_(host), now_(now) {}

  std::vector<bundle::SignedHead> heads(const std::string& name) override {
    std::vector<bundle::SignedHead> heads;
    for (const node::BundleStatus& bundle : host_.status().bundles) {
      if (bundle.head->name == name) heads.push_back(bundle.head);
    }
    return heads;
  }
  Status serve_from(const bundle::SignedHead& head, const std::string& top) override {
    host_.storage().submit(now_, store::ServeFrom{head, top});
    return {};
  }

 private:
  Host& host_;
  Time now_;
};

}  // namespace

Operators::Operators(Trial& trial, std::uint64_t seed, std::optional<std::uint32_t> branch)
    : trial_(trial), dice_(seed) {
  for (Host& host : trial.fleet.hosts()) host.taps.push_back(this);
  keep_saving_trust(trial.fleet);
  if (branch) keys_[*branch] = draw_secret();
}

void Operators::note_first_versions() {
  std::vector<bundle::SignedHead> heads;
  for (const auto& [id, truth] : trial_.content.truths()) heads.push_back(truth.head);
  std::ranges::sort(heads, {}, [](const bundle::SignedHead& head) { return head->number; });
  for (const bundle::SignedHead& head : heads)
    note(kOffice, head, {.content = content_of(trial_.content.truth(head.id()).tree)});
  for (const auto& [host, key] : keys_) {
    if (host == kOffice) continue;
    decide({.publisher = crypto::public_key(key)});
    Host& branch = trial_.fleet.host(host);
    std::ignore = save_heard(branch, *trust_of(trial_.fleet.host(kOffice)));  // or else it waits for the news
    if (branch.running()) branch.kill(now()), branch.start_at(now());
  }
}

void Operators::on_boot(Host& host) { host.config.papers.records = trust_of(host); }

void Operators::on_start(Time /*now*/, Host& host) { ids_[host.index()] = host.status().id; }

bool Operators::on_notice(Time now, Host& host, store::Notice& notice) {
  const auto* opened = std::get_if<store::Opened>(&notice);
  if (opened != nullptr && host.index() == revoked_ && forbidden_.contains(opened->head.id()))
    trial_.history.violation(now, host, "it has got {}, though it is shut out", version_name(opened->head));
  return true;
}

// ---- Files ----

model::Content Operators::content_of(const FileTree& tree) {
  if (std::ranges::count(trees_, tree) == 0) trees_.push_back(tree);
  return std::ranges::find(trees_, tree) - trees_.begin();
}

std::uint64_t Operators::scale_of(const std::string& name) const {
  return scales_.contains(name) ? scales_.at(name) : trial_.fleet.scenario().bundle.bytes;
}

FileTree Operators::last_files(const std::string& name) {
  const std::vector<model::Version>& versions = bundles_[name].model.versions();
  if (!versions.empty() && versions.back().content != model::kNoFiles) return files(versions.back().content);
  BundleSpec spec = trial_.fleet.scenario().bundle;
  spec.bytes = std::llround(scale_of(name) * dice_.log_between(0.05, 1));
  spec.files = dice_.one_of({1, 4, 12});
  FileTree tree = make_tree(spec, dice_);
  const auto has_links = [&](std::uint32_t host) { return trial_.storage(host).disk.options().links; };
  if (std::ranges::all_of(trial_.honest(), has_links)) return tree;
  std::erase_if(tree, [](const auto& item) { return item.second.kind == disk::Kind::link; });
  for (auto& [path, item] : tree) item.executable = false;
  return tree;
}

FileTree Operators::changed_files(const std::string& name) {
  FileTree tree = last_files(name);
  change_tree(tree, std::llround(scale_of(name) * dice_.log_between(0.005, 0.3)), dice_);
  return tree;
}

FileTree Operators::patched_files(const std::string& name) {
  const std::uint32_t gap = dice_.from(100, 1100);
  return sprinkled(last_files(name), dice_, gap);
}

// ---- Versions ----

std::optional<bundle::SignedHead> Operators::run(std::uint32_t host, std::string_view verb, const Command& command) {
  Host& machine = trial_.fleet.host(host);
  RealContent& content = trial_.content;
  PeerOfHost peer(machine, now());
  content.key = keys_.at(host);
  content.trust = trust_of(machine);
  content.salt = dice_.next();
  content.peer = machine.running() ? &peer : nullptr;
  trial_.storage(host).set_time(now());
  const std::size_t versions_before = content.truths().size();
  const Result<bundle::SignedHead> head = content.trust->publishers().contains(crypto::public_key(content.key))
                                              ? command(trial_.storage(host))
                                              : failure(Error::Kind::bad_input, "this is no publisher's key");
  content.peer = nullptr;
  content.audience.clear();
  if (!head || content.truths().size() == versions_before) {
    trial_.history.record(now(), machine, "publish_refused",
                          {{"command", verb}, {"reason", head ? "unchanged" : head.error().message}});
    return std::nullopt;
  }
  auto fields = version_fields(*head);
  fields.update(
      {{"command", verb}, {"id", version_name(*head)}, {"to", (*head)->audience}, {"priority", (*head)->priority}});
  trial_.history.record(now(), machine, "published", fields);
  if (revoked_ && content.trust->revoked().size() > past_ids_) forbidden_.insert(head->id());
  return *head;
}

void Operators::note(std::uint32_t host, const bundle::SignedHead& head, model::Version version) {
  version.number = head->number;
  version.last_withdrawal = version.content == model::kNoFiles ? head->number : head->last_withdrawal;
  version.signer = trial_.fleet.host(host).spec().name;
  bundles_[head->name].model.add(std::move(version));
  bundles_[head->name].heads.push_back(head);
}

bool Operators::publish(std::uint32_t host, const std::string& name, const FileTree& tree, const Terms& terms) {
  trial_.content.audience.assign(terms.to.begin(), terms.to.end());
  const auto head = run(host, tree.empty() ? "withdraw" : "publish", [&](DiskStorage& on) {
    return trial_.content.publish(on, name, tree, terms.number, terms.priority);
  });
  if (head) note(host, *head, {.content = content_of(tree), .to = terms.to});
  return head.has_value();
}

std::optional<std::uint32_t> Operators::draw_priority() {
  return dice_.chance(0.3) ? std::optional(dice_.from(1, 3)) : std::nullopt;
}

void Operators::begin(const std::string& name, std::uint64_t bytes) {
  scales_[name] = bytes;
  update(kOffice, name);
}

bool Operators::update(std::uint32_t host, const std::string& name) {
  const FileTree tree = changed_files(name);
  return publish(host, name, tree, {.priority = draw_priority()});
}

bool Operators::patch(std::uint32_t host, const std::string& name) {
  const FileTree tree = patched_files(name);
  return publish(host, name, tree, {.priority = draw_priority()});
}

bool Operators::hurry(std::uint32_t host, const std::string& name) {
  const FileTree tree = last_files(name);
  return publish(host, name, tree, {.priority = dice_.from(1, 9)});
}

bool Operators::try_out(std::uint32_t host, const std::string& name) {
  Terms terms{.priority = draw_priority()};
  for (std::uint32_t left = dice_.from(1, 3); left > 0; --left)
    terms.to.insert(trial_.fleet.host(dice_.among(trial_.honest())).spec().name);
  return publish(host, name, dice_.chance(0.5) ? changed_files(name) : patched_files(name), terms);
}

bool Operators::withdraw(std::uint32_t host, const std::string& name) { return publish(host, name, {}, {}); }

bool Operators::promote(std::uint32_t host, const std::string& name) {
  const auto head = run(host, "promote", [&](DiskStorage& on) { return trial_.content.promote(on, name); });
  if (!head) return false;
  const model::Content content = content_of(trial_.content.truth(head->id()).tree);
  const auto is_its_trial = [&](const model::Version& it) {
    return it.number == (*head)->number && it.content == content && it.signer == trial_.fleet.host(host).spec().name;
  };
  const std::vector<model::Version>& versions = bundles_[name].model.versions();
  const auto tried = std::ranges::find_if(versions, is_its_trial);
  if (tried == versions.end())
    trial_.history.violation(now(), trial_.fleet.host(host), "{} promotes no trial of its own", version_name(*head));
  note(host, *head, {.content = content, .is_rollback = tried != versions.end() && tried->is_rollback});
  return true;
}

bool Operators::roll_back(std::uint32_t host, const std::string& name) {
  const auto head = run(host, "rollback", [&](DiskStorage& on) { return trial_.content.roll_back(on, name); });
  if (!head) return false;
  const model::Content content = content_of(trial_.content.truth(head->id()).tree);
  if (!trial_.record.forged.contains(name) && !bundles_[name].model.may_go_back_to(content, (*head)->number))
    trial_.history.violation(now(), trial_.fleet.host(host), "{} goes back to the wrong files", version_name(*head));
  note(host, *head,
       {.content = content, .to = {(*head)->audience.begin(), (*head)->audience.end()}, .is_rollback = true});
  return true;
}

// ---- Keys ----

crypto::Secret Operators::draw_secret() { return crypto::sha256(as_bytes(std::to_string(dice_.next()))); }

void Operators::decide(trust::Decision decision) {
  if (decision.publisher)
    decision.charter = trust::sign_charter(Content::publisher_key(), crypto::public_key(recovery_));
  Host& office = trial_.fleet.host(kOffice);
  const auto sign = [&] {
    return sign_decision(now(), office, decision, decision.charter ? recovery_ : keys_[kOffice]);
  };
  const Bytes before = to_bytes(trust_of(office)->bytes());
  Status done = sign();
  // A full disk refuses the command. Its user then frees a block, and tries again.
  for (; is_refused_for_room(office, done); done = sign()) {
    if (to_bytes(trust_of(office)->bytes()) != before)
      trial_.history.violation(now(), office, "a command that was refused has changed the trust records");
    trial_.storage(kOffice).disk.options().capacity_bytes += SparseBytes::kBlockBytes;
  }
  must(std::move(done));
  trial_.history.record(now(), office, "decided",
                        {{"revokes", !decision.revoked.empty()}, {"replaces", decision.retired.has_value()}});
}

void Operators::revoke_past_ids(std::uint32_t count) {
  trust::Decision decision;
  std::generate_n(std::back_inserter(decision.revoked), count, [&] { return crypto::public_key(draw_secret()); });
  decide(decision);
  past_ids_ += count;
}

void Operators::forge(std::uint32_t stolen, const std::string& name) {
  keys_[stolen] = Content::publisher_key();
  const FileTree tree = dice_.chance(0.2) ? FileTree{} : changed_files(name);
  const auto number = dice_.chance(0.5) ? std::optional<std::uint64_t>(1000) : std::nullopt;
  const auto head = run(stolen, "forge", [&](DiskStorage& on) {
    return trial_.content.publish(on, name, tree, number, draw_priority());
  });
  if (!head) return;
  forged_ = head->id();
  trial_.record.forged.insert(name);
  if ((*head)->withdrawn) trial_.record.forged_withdrawal = head->id();
  bundles_.try_emplace(name);
}

void Operators::shut_out(std::uint32_t stolen) {
  if (!ids_.contains(stolen)) ids_[stolen] = crypto::public_key(draw_secret());  // it has never been on
  revoked_ = stolen;
  join_ = draw_secret();
  trust::Decision decision{.join = crypto::public_key(*join_)};
  for (const auto& [host, id] : ids_) (host == stolen ? decision.revoked : decision.listed).push_back(id);
  if (keys_.contains(stolen)) {
    for (const auto* truths : {&trial_.content.truths(), &trial_.content.patches()}) {
      for (const auto& [id, truth] : *truths) {
        const bool is_forged = forged_ == (truth.head->patch ? truth.head->patch->target : id);
        if (truth.head.signer() == Content::publisher() && !is_forged) decision.kept.push_back(id);
      }
    }
    decision.retired = Content::publisher();
    decision.publisher = crypto::public_key(keys_[kOffice] = draw_secret());
  }
  decide(decision);
}

void Operators::follow_manual(const std::set<std::string>& harmed) {
  const trust::SharedRecords records = trust_of(trial_.fleet.host(kOffice));
  for (Host& host : trial_.fleet.hosts()) {
    if (!join_ || host.index() == revoked_ || host.spec().role == Role::bystander) continue;
    if (host.running() && records->lists(host.status().id)) continue;
    host.config.papers.join = join_;
    if (host.running()) host.kill(now()), host.start_at(now());
  }
  for (const auto& [name, bundle] : bundles_) {
    const auto may_be_lost = [&](const model::Version& version) { return harmed.contains(version.signer); };
    if (trial_.record.forged.contains(name) || std::ranges::any_of(bundle.model.versions(), may_be_lost))
      publish_again(name);
  }
}

void Operators::publish_again(const std::string& name) {
  // The office may know of a higher number, which is the thief's.
  const FileTree tree = changed_files(name);
  if (!publish(kOffice, name, tree, {.number = bundles_[name].model.highest_number() + 1}) &&
      !publish(kOffice, name, tree, {}))
    trial_.history.violation(now(), trial_.fleet.host(kOffice), "it cannot publish {} any more", name);
  // Or it may have lost the record of a withdrawal.
  const model::Bundle& model = bundles_[name].model;
  const auto was_missed = [&](const model::Version& it) {
    return it.last_withdrawal > model.versions().back().last_withdrawal;
  };
  if (std::ranges::any_of(model.versions(), was_missed) &&
      !(publish(kOffice, name, {}, {.number = model.highest_number() + 1}) && publish(kOffice, name, tree, {})))
    trial_.history.violation(now(), trial_.fleet.host(kOffice), "it cannot pass the withdrawal of {}", name);
}

}  // namespace kestrel::sim
