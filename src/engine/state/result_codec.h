#pragma once

// The binary form of a RunResult (result_codec.cc). As a JSON tree, a long result takes over ten times its size.

#include <string>
#include <string_view>

#include "engine/state/run_result.h"

namespace paulimesh {

// Returns the heap size of the result's lists, without spare capacity.
uint64_t count_result_bytes(const RunResult& result);
std::string encode_run_result(RunResult result);
// Throws std::runtime_error.
RunResult decode_run_result(std::string_view bytes);

// For JSON documents: a short result as an object, and a long one as a string with its binary form in Base64.
nlohmann::json pack_run_result(const RunResult& result);
RunResult unpack_run_result(const nlohmann::json& packed);

}  // namespace paulimesh
