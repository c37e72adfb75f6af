// Answers a read of groups from the whole blob, which may be null.
#pragma once

#include "core/code/encoder.hpp"
#include "store/messages.hpp"

namespace kestrel::store {

inline GroupsRead groups_of(const ReadGroups& request, const SharedBytes& blob) {
  GroupsRead answer{request.version, request.ticket};
  if (!blob) return answer;
  for (const ReadGroups::Group& group : request.groups)
    answer.groups.push_back(std::make_shared<const Bytes>(code::gather(*request.layout, *blob, group.number)));
  return answer;
}

}  // namespace kestrel::store
