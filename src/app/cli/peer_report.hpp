// What `kestrel run` prints.
#pragma once

#include "app/cli/diagnosis.hpp"
#include "app/cli/screen.hpp"
#include "app/cli/unheard_losses.hpp"

namespace kestrel::cli {

class PeerReport final : public host::Observer {
 public:
  PeerReport(Screen& screen, const std::string& state, Diagnosis diagnosis)
      : screen_(screen), state_(state), unheard_(state, screen), diagnosis_(std::move(diagnosis)) {}

  // Call these two while the state folder is locked.
  [[nodiscard]] host::control::Contact contact() const override {
    return {last_contact_.in_touch, last_contact_.unix_s};
  }
  void on_stopping() { contact_.reset(); }
  void on_listening(const link::Address& address, const std::optional<link::Address>& tcp,
                    const std::string& fingerprint);
  void on_event(Time now, const node::Event& event, const node::NodeStatus& status) override;
  void on_tick(Time now, const host::Health& health) override;
  void await_output() override { unheard_.settle(); }
  [[nodiscard]] const Diagnosis& diagnosis() const { return diagnosis_; }

 private:
  void on_progress(const node::BundleStatus& bundle, const node::NodeStatus& peer);
  void announce_loss(const JsonFields& event);
  void log_unless_repeated(Time now, const node::LogEvent& note);
  void log(const node::LogEvent& note);
  void draw(Time now);

  Screen& screen_;
  std::string state_;
  UnheardLosses unheard_;
  std::optional<ContactKeeper> contact_;
  LastContact last_contact_;
  Diagnosis diagnosis_;
  Time ticked_at_ = kLongAgo, logged_at_ = kLongAgo;
  std::string last_message_;  // of the node's own
  Time last_message_at_ = kLongAgo;
  node::NodeStatus status_;  // as of the last tick
  double sent_bytes_per_second_ = 0;
};

}  // namespace kestrel::cli
