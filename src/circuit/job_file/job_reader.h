#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "circuit/model/job.h"
#include "circuit/model/parse_options.h"

namespace paulimesh {

// Reads a job file and the files that it refers to. Here and below, the path "-" is standard input, and a job
// without "name" takes that of its file. Throws InvalidInput.
Job read_job_file(const std::filesystem::path& path, const ParseOptions& options = {});

// Returns the job file as one JSON document that refers to no other file, for submission and storage.
// `inspect_job` gets the job without its OpenQASM gates. Throws InvalidInput.
std::string bundle_job_file(const std::filesystem::path& path, const std::function<void(const Job&)>& inspect_job = {});

// Parses a bundled job and never opens a file. `source_name` appears in messages. Throws InvalidInput.
Job parse_job(std::string_view text, std::string_view source_name, const ParseOptions& options = {});

}  // namespace paulimesh
