// What `status` says about casts.
#pragma once

#include "app/cli/json.hpp"
#include "app/host/control_protocol.hpp"

namespace kestrel::cli {

// Why there is no cast, and what can be done about it. Empty for none.
std::string obstacle_text(cast::Obstacle obstacle);

class CastReport {
 public:
  explicit CastReport(host::control::CastStatus status) : status_(std::move(status)) {}

  [[nodiscard]] JsonFields fields(const std::string& bundle) const;
  // Empty if there is nothing to say.
  [[nodiscard]] std::string line(const std::string& bundle, bool complete) const;

 private:
  [[nodiscard]] host::control::CastStatus::Bundle find(const std::string& bundle) const;

  host::control::CastStatus status_;
};

}  // namespace kestrel::cli
