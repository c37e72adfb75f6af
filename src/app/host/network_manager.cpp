#include "app/host/network_manager.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::host {
namespace {

// Questions come ever more seldom after a change of network, or after a first failure.
constexpr Duration kAskGapMin = 1s, kAskGapMax = 1min, kAskGapWithout = 5min;
constexpr Duration kAnswerTime = 15s;
constexpr Duration kAwaitedFor = 3s;  // if it is not running, or does not know a link, that may be for good
constexpr int kNotInstalled = 127;    // env's code

// Each device has three lines, such as "cdc-wdm0", "wwan0" and "yes (guessed)". The second may be empty. There is no
// word on one that is "unknown".
std::map<std::string, std::optional<NetworkManager::Word>> parse_devices(const std::vector<std::string>& lines) {
  std::map<std::string, std::optional<NetworkManager::Word>> words;
  std::vector<std::string> names;
  for (const std::string& line : lines) {
    const std::string value = line.substr(0, line.find(' '));
    if (value != "yes" && value != "no" && value != "unknown") {
      if (!line.empty()) names.push_back(line);
    } else if (!names.empty()) {
      std::optional<NetworkManager::Word>& word = words[names.back()];
      if (value != "unknown") word = {value == "yes", names.front() != names.back(), false};
      names.clear();
    }
  }
  return words;
}

}  // namespace

void NetworkManager::set_networks(Time now, const std::map<std::string, std::string>& networks) {
  std::erase_if(entries_, [&](const auto& it) { return !networks.contains(it.first); });
  for (const auto& [interface, network] : networks) {
    Entry& entry = entries_[interface];
    if (entry.network == network) continue;
    entry = {network, now, {.metered = entry.word.metered, .awaited = is_installed_}};
    unsettled_at_ = now;
    asked_at_ = kLongAgo;
    question_.reset();  // its answer may be about the last network
  }
}

NetworkManager::Word NetworkManager::word_on(const std::string& interface) const {
  const auto found = entries_.find(interface);
  return found == entries_.end() ? Word{.awaited = false} : found->second.word;
}

bool NetworkManager::take_answer(Time now, int code) {
  question_.reset();
  is_installed_ = code != kNotInstalled;
  if (!std::exchange(is_failing_, code != 0) && is_failing_) unsettled_at_ = asked_at_;
  const auto words = parse_devices(std::exchange(lines_, {}));
  bool changed = false;
  for (auto& [interface, entry] : entries_) {
    Word word = entry.word;
    const auto found = words.find(interface);
    if (code == 0 && found != words.end() && found->second) {
      word = *found->second;
    } else if (word.awaited &&
               (!is_installed_ || (code == 0 && found == words.end()) || now > entry.since + kAwaitedFor)) {
      word = {.awaited = false};
    }
    changed |= std::exchange(entry.word, word) != word;
  }
  return changed;
}

bool NetworkManager::poll(Time now) {
  if (question_) {
    const bool has_ended = question_->has_ended();
    std::ranges::move(question_->read_lines(), std::back_inserter(lines_));
    if (has_ended) return take_answer(now, question_->wait().code);
    return now > asked_at_ + kAnswerTime && take_answer(now, Child::kEndedByRequest);
  }
  const Duration gap = is_installed_ ? std::clamp(asked_at_ - unsettled_at_, kAskGapMin, kAskGapMax) : kAskGapWithout;
  if (entries_.empty() || now < asked_at_ + gap) return false;
  asked_at_ = now;
  lines_.clear();
  Result<Child> started =
      Child::start({.arguments = {"/usr/bin/env", "LC_ALL=C", "nmcli", "--get-values",
                                  "GENERAL.DEVICE,GENERAL.IP-IFACE,GENERAL.METERED", "device", "show"},
                    .capture_output = true,
                    .error_file = "/dev/null"});
  if (!started) return take_answer(now, Child::kEndedByRequest);
  question_.emplace(std::move(*started));
  return false;
}

}  // namespace kestrel::host
