#include "app/cli/command_line.hpp"

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <set>

#include "app/cli/commands.hpp"
#include "app/cli/configuration.hpp"
#include "app/cli/places.hpp"
#include "app/cli/text.hpp"
#include "app/host/output.hpp"
#include "app/host/system.hpp"

namespace kestrel::cli {
namespace {

bool is_positional(const Option& option) { return std::isupper(static_cast<unsigned char>(option.name.front())) != 0; }
std::string spelling(const Option& option) { return is_positional(option) ? option.name : "--" + option.name; }

// A name of two words, such as "key add", is one of a family.
CLI::App* add_parser(CLI::App& program, const Command& command) {
  const std::size_t space = command.name.find(' ');
  if (space == std::string::npos) return program.add_subcommand(command.name, command.summary);
  const std::string family = command.name.substr(0, space);
  if (program.get_subcommands({}).back()->get_name() != family)
    program.add_subcommand(family, "List, add or replace the publishers' keys")->require_subcommand(1)->footer("");
  return program.get_subcommand(family)->add_subcommand(command.name.substr(space + 1), command.summary);
}

// One command, joined to the parser.
class Binding {
 public:
  Binding(CLI::App& program, std::unique_ptr<Command> command)
      : command_(std::move(command)), parser_(add_parser(program, *command_)) {
    command_->describe(options_);
    if (std::ranges::any_of(options_.all(), &Option::configurable)) {
      options_.path(
          "config", "FILE", options_.configuration,
          fmt::format("A TOML file of options for kestrel run (default: {})", default_places().configuration));
    }
    for (const Option& option : options_.all()) declare(option);
  }

  [[nodiscard]] bool chosen() const { return parser_->parsed(); }
  [[nodiscard]] const std::string& name() const { return command_->name; }

  // The parser would take the next word as the value of "--site=", and of "--site --json" too. Both are what an empty
  // shell variable leaves behind.
  Status check_values_given(std::span<const char* const> words) {
    for (std::size_t i = 0; i < words.size() && words[i] != std::string_view("--"); ++i) {
      const std::string_view word = words[i];
      const Option* option = option_in(word);
      if (option == nullptr) continue;
      const bool next_is_option = i + 1 < words.size() && option_in(words[i + 1]) != nullptr;
      const bool lacks_value = !option->type.empty() && word == spelling(*option) && next_is_option;
      if (lacks_value || word == spelling(*option) + '=') {
        return failure(Error::Kind::bad_input, "{}: the value is empty", spelling(*option));
      }
    }
    return {};
  }

  void list_configurable(std::set<std::string>& names) {
    for (const Option& option : options_.all()) {
      if (option.configurable) names.insert(option.name);
    }
  }

  Result<Exit> run(const std::set<std::string>& configurable) {
    std::vector<const Option*> open;
    for (const Option& option : options_.all()) {
      const std::vector<std::string>& values = parser_->get_option(spelling(option))->results();
      if (values.empty() && option.configurable) open.push_back(&option);
      if (values.size() > 1 && !option.repeats && !option.type.empty()) {
        return failure(Error::Kind::bad_input, "{} takes one value, but is given {} times", spelling(option),
                       values.size());
      }
      for (const std::string& value : values) {
        const Status set = option.set(value);
        if (!set) return failure(Error::Kind::bad_input, "{}: {}", spelling(option), set.error().message);
      }
    }
    if (!open.empty()) KESTREL_TRY(apply_configuration(options_.configuration, configurable, open));
    return command_->run();
  }

 private:
  // The option that a word names, as --name or --name=VALUE.
  const Option* option_in(std::string_view word) {
    const auto found = std::ranges::find(options_.all(), word.substr(0, word.find('=')), spelling);
    return found == options_.all().end() || is_positional(*found) ? nullptr : &*found;
  }

  void declare(const Option& option) {
    CLI::Option* declared = nullptr;
    if (option.type.empty()) {
      declared = parser_->add_flag(spelling(option))->description(option.help);
    } else {
      declared = parser_->add_option(spelling(option))
                     ->description(option.help)
                     ->type_name(option.type == option.name ? "" : option.type);
      if (!is_positional(option)) declared->take_all();
      if (is_positional(option) && option.repeats) declared->expected(1, -1)->allow_extra_args()->take_all();
    }
    declared->required(option.required);
    if (option.hidden) declared->group("");
  }

  std::unique_ptr<Command> command_;
  CLI::App* parser_;
  Options options_;
};

Exit refuse(std::string_view message, std::string_view advice = {}) {
  std::ignore = host::write_to(host::Stream::err, fmt::format("kestrel: {}\n{}", printable(message), advice));
  return Exit::bad_input;
}

Exit parse_and_run(int argc, const char* const* argv) {
  CLI::App program("Delivers signed files and folders to a whole fleet, peer to peer, over lossy links.", "kestrel");
  program.set_version_flag("--version", "kestrel " KESTREL_VERSION);
  program.require_subcommand(0, 1);
  program.footer("To see it work on this machine: kestrel demo\nFor a command's options: kestrel COMMAND --help");
  std::deque<Binding> bindings;
  std::set<std::string> configurable;
  for (const auto make : kCommands) bindings.emplace_back(program, make()).list_configurable(configurable);
  for (CLI::App* parser : program.get_subcommands({})) parser->footer("");

  std::vector<const char*> words(argv, argv + argc);
  if (words.size() > 1 && std::string_view(words[1]) == "help") {  // `kestrel help run` is `kestrel run --help`
    words.erase(words.begin() + 1);
    words.push_back("--help");
  }
  for (Binding& binding : bindings) {
    if (words.size() < 3 || (binding.name() != words[1] && binding.name() != fmt::format("{} {}", words[1], words[2])))
      continue;
    if (const Status given = binding.check_values_given(words); !given) return refuse(given.error().message);
  }
  try {
    program.parse(static_cast<int>(words.size()), words.data());
  } catch (const CLI::Success& request) {  // for the help or the version
    program.exit(request);
    return Exit::done;
  } catch (const CLI::ParseError& error) {
    const auto chosen = program.get_subcommands();
    if (chosen.empty() && words.size() > 1 && words[1][0] != '-') {
      return refuse(fmt::format("there is no command {}", words[1]), "See: kestrel --help\n");
    }
    return refuse(error.what(),
                  fmt::format("See: kestrel {}--help\n", chosen.empty() ? "" : chosen[0]->get_name() + " "));
  }

  const auto binding = std::ranges::find_if(bindings, &Binding::chosen);
  if (binding == bindings.end()) return refuse("which command?", program.help());
  const bool was_administrator = host::is_administrator();
  const Result<Exit> exit = binding->run(configurable);
  if (exit) return *exit;
  const bool as_owner = exit.error().kind == Error::Kind::denied && was_administrator && !host::is_administrator();
  return refuse(exit.error().message,
                as_owner ? "It ran as the state folder's owner, as the peer does: give that user access.\n" : "");
}

}  // namespace

Exit run_command_line(int argc, const char* const* argv) {
  try {
    const Exit exit = parse_and_run(argc, argv);
    const Status written = host::output_status();
    if (written) return exit;
    refuse(written.error().message);
    return exit == Exit::done ? Exit::incomplete : exit;
  } catch (const std::exception& error) {  // the system is out of memory, threads or descriptors
    refuse(error.what());
    return Exit::incomplete;
  }
}

}  // namespace kestrel::cli
