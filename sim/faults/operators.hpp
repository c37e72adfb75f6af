// The people of a mixed seed: two publishers, and a thief. They run the product's commands, and tell the model.
#pragma once

#include "net/trust/entry.hpp"
#include "sim/faults/drawing.hpp"
#include "sim/faults/model.hpp"

namespace kestrel::sim {

class Operators final : Tap {
 public:
  static constexpr std::uint32_t kOffice = 0;  // the host of the first publisher

  struct Bundle {
    model::Bundle model;
    std::vector<bundle::SignedHead> heads;  // by the model's serials
  };

  // Before the trial begins. `branch` is the host of a second publisher, which gets a key of its own.
  Operators(Trial& trial, std::uint64_t seed, std::optional<std::uint32_t> branch);
  Operators(const Operators&) = delete;
  Operators& operator=(const Operators&) = delete;
  ~Operators() override = default;
  // Once it has begun.
  void note_first_versions();

  // The office publishes a new bundle, whose versions have up to about so many bytes.
  void begin(const std::string& name, std::uint64_t bytes);
  // From now on those too may grow as large as the first.
  void let_grow() { scales_.clear(); }
  // These return false if the product refuses, or signs nothing new.
  bool update(std::uint32_t host, const std::string& name);
  bool patch(std::uint32_t host, const std::string& name);
  // The same files, with a higher priority.
  bool hurry(std::uint32_t host, const std::string& name);
  bool try_out(std::uint32_t host, const std::string& name);
  bool promote(std::uint32_t host, const std::string& name);
  bool roll_back(std::uint32_t host, const std::string& name);
  bool withdraw(std::uint32_t host, const std::string& name);

  // As `kestrel set` at the office.
  void set(trust::Settings settings) {
    decide({.serial = static_cast<std::uint64_t>(now().time_since_epoch() / 1ms), .settings = std::move(settings)});
  }

  // Of machines that are long gone.
  void revoke_past_ids(std::uint32_t count);

  // The thief publishes or withdraws with the office's key.
  void forge(std::uint32_t stolen, const std::string& name);
  // The office replaces its key if that was used, and revokes the laptop.
  void shut_out(std::uint32_t stolen);
  // What the manual asks for afterwards: the current fleet file for each machine that has lost its identity, and a new
  // version of each bundle that the thief signed, or that a harmed publisher may have lost.
  void follow_manual(const std::set<std::string>& harmed);

  [[nodiscard]] const std::map<std::string, Bundle>& bundles() const { return bundles_; }
  [[nodiscard]] const FileTree& files(model::Content content) const { return trees_[content]; }
  [[nodiscard]] std::optional<std::uint32_t> revoked() const { return revoked_; }

 private:
  using Command = std::function<Result<bundle::SignedHead>(DiskStorage&)>;
  struct Terms {
    std::set<std::string> to;
    std::optional<std::uint64_t> number;
    std::optional<std::uint32_t> priority;
  };

  void on_boot(Host& host) override;
  void on_start(Time now, Host& host) override;
  bool on_notice(Time now, Host& host, store::Notice& notice) override;

  std::optional<bundle::SignedHead> run(std::uint32_t host, std::string_view verb, const Command& command);
  bool publish(std::uint32_t host, const std::string& name, const FileTree& tree, const Terms& terms);
  void publish_again(const std::string& name);
  void note(std::uint32_t host, const bundle::SignedHead& head, model::Version version);
  model::Content content_of(const FileTree& tree);
  [[nodiscard]] std::uint64_t scale_of(const std::string& name) const;
  FileTree last_files(const std::string& name);
  FileTree changed_files(const std::string& name);
  FileTree patched_files(const std::string& name);
  std::optional<std::uint32_t> draw_priority();
  crypto::Secret draw_secret();
  void decide(trust::Decision decision);
  [[nodiscard]] Time now() const { return trial_.fleet.now(); }

  Trial& trial_;
  Dice dice_;
  std::map<std::string, Bundle> bundles_;
  std::map<std::string, std::uint64_t> scales_;  // of those that are smaller than the first
  std::vector<FileTree> trees_{FileTree{}};
  std::map<std::uint32_t, crypto::Secret> keys_{{kOffice, Content::publisher_key()}};
  crypto::Secret recovery_ = draw_secret();
  std::optional<crypto::Secret> join_;
  std::map<std::uint32_t, link::PeerId> ids_;  // at each host's last start
  std::optional<bundle::VersionId> forged_;
  std::optional<std::uint32_t> revoked_;
  std::size_t past_ids_ = 0;               // that were revoked before it
  std::set<bundle::VersionId> forbidden_;  // to that host
};

}  // namespace kestrel::sim
