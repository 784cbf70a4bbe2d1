#pragma once

// A plan lists every member and every file, and each member gets it and returns it to a new leader. These forms keep
// that traffic small for an attempt with many members.

#include <string>
#include <vector>

#include "protocol/control_messages.h"

namespace paulimesh {

inline constexpr size_t kMaxPlainMemberCount = 8;

// Returns the text for AttemptPlan::packed_members.
std::string pack_members(const std::vector<Member>& members);
// Replaces `packed_members`, if the plan has them, by `members`. Throws std::runtime_error.
void unpack_members(AttemptPlan& plan);

// Leaves only the worker itself in the large plans of which it is not the first member with terms.
void abbreviate_plans(Registration& registration);

}  // namespace paulimesh
