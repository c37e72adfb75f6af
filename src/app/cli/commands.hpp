// Every command. Each is defined in the source file of its name, but pause, resume and limit in steer.cpp.
#pragma once

#include <array>
#include <memory>

#include "app/cli/command.hpp"

namespace kestrel::cli {

std::unique_ptr<Command> init_command();
std::unique_ptr<Command> publish_command();
std::unique_ptr<Command> promote_command();
std::unique_ptr<Command> rollback_command();
std::unique_ptr<Command> withdraw_command();
std::unique_ptr<Command> run_command();
std::unique_ptr<Command> status_command();
std::unique_ptr<Command> pause_command();
std::unique_ptr<Command> resume_command();
std::unique_ptr<Command> limit_command();
std::unique_ptr<Command> set_command();
std::unique_ptr<Command> fleet_command();
std::unique_ptr<Command> verify_command();
std::unique_ptr<Command> export_command();
std::unique_ptr<Command> import_command();
std::unique_ptr<Command> revoke_command();
std::unique_ptr<Command> admit_command();
std::unique_ptr<Command> key_list_command();
std::unique_ptr<Command> key_add_command();
std::unique_ptr<Command> key_replace_command();
std::unique_ptr<Command> key_init_command();
std::unique_ptr<Command> demo_command();

// In the order of the help text.
inline constexpr std::array kCommands{
    init_command,    publish_command,     promote_command,  rollback_command, withdraw_command, run_command,
    status_command,  pause_command,       resume_command,   limit_command,    set_command,      fleet_command,
    verify_command,  export_command,      import_command,   revoke_command,   admit_command,    key_list_command,
    key_add_command, key_replace_command, key_init_command, demo_command};

}  // namespace kestrel::cli
