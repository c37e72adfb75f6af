// Work on files whose share may stop answering at any moment.
#pragma once

#include <functional>

#include "core/disk/file_system.hpp"

namespace kestrel::host {

// A bundle::Guard on the real disk. The task may take any time, for as long as `top` still answers beside it.
// Once that has not answered, calls fail at once until it does.
bool while_it_answers(const std::string& top, std::function<void(disk::FileSystem&)> task);

}  // namespace kestrel::host
