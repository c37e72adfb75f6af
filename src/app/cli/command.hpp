// What a command is: its options, and what it does with them. Only command_line.cpp knows the parsing library.
#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "app/cli/values.hpp"

namespace kestrel::cli {

enum class Exit : std::uint8_t { done = 0, incomplete = 1, bad_input = 2 };

struct Option {
  std::string name;  // without dashes. In capitals, it is an argument given by its position
  std::string type;  // such as DIR or RATE. Empty for a switch, which is set to "true" or "false"
  std::string help;
  std::function<Status(std::string_view)> set;  // called once for each value
  bool required = false;
  bool repeats = false;
  bool hidden = false;
  bool is_path = false;       // a relative one in the configuration file starts at that file's folder
  bool configurable = false;  // taken from the configuration file, unless the command line gives it
};

// Each target must outlive the Options.
class Options {
 public:
  Option& add(std::string name, std::string type, std::string help, std::function<Status(std::string_view)> set);
  Option& flag(const std::string& name, bool& target, const std::string& help);
  Option& path(const std::string& name, const std::string& type, std::string& target, std::string help);

  // `parse` turns text into a Result, as those in values.hpp do.
  template <class Target, class Parse>
  Option& value(const std::string& name, const std::string& type, Target& target, Parse parse,
                const std::string& help) {
    return add(name, type, help, set_to(target, parse));
  }
  template <class Item, class Parse>
  Option& list(const std::string& name, const std::string& type, std::vector<Item>& target, Parse parse,
               const std::string& help) {
    Option& option = add(name, type, help, append_to(target, parse));
    option.repeats = true;
    return option;
  }

  // The options that commands share. Each target gets its default here.
  void fleet(std::string& target);
  void state(std::string& target);
  void out(std::string& target);
  void links(std::string& target);
  void json(bool& target);

  [[nodiscard]] std::deque<Option>& all() { return options_; }

  std::string configuration;  // the file that --config names, if it is given

 private:
  std::deque<Option> options_;
};

class Command {
 public:
  Command(std::string command_name, std::string command_summary)
      : name(std::move(command_name)), summary(std::move(command_summary)) {}
  virtual ~Command() = default;

  virtual void describe(Options& options) = 0;
  // Called with the options set. An error is shown to the user, and exits with Exit::bad_input.
  virtual Result<Exit> run() = 0;

  const std::string name, summary;
};

}  // namespace kestrel::cli
