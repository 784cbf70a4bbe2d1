#include "job/outcome_store.h"

#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <span>
#include <string>
#include <system_error>

#include "engine/state/result_codec.h"

namespace paulimesh {
namespace {

// /tmp is often in memory.
std::string get_temporary_directory() {
  const char* directory = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe)
  return directory != nullptr && *directory != '\0' ? directory : "/var/tmp";
}

[[noreturn]] void throw_file_error() {
  const int error = errno;
  throw std::system_error(error, std::generic_category(),
                          "cannot keep finished points in " + get_temporary_directory() + " (set by TMPDIR)");
}

}  // namespace

void OutcomeStore::store_outcome(size_t run_index, const RunOutcome& outcome) {
  nlohmann::json document = {{"result", pack_run_result(outcome.result)}, {"statistics", outcome.statistics}};
  if (outcome.error) document["error"] = *outcome.error;
  const size_t start = buffer_.size();
  nlohmann::json::to_msgpack(document, buffer_);
  if (run_index >= locations_.size()) locations_.resize(run_index + 1);
  locations_[run_index] = {file_size_ + start, buffer_.size() - start};
  if (buffer_.size() > max_memory_bytes_) move_buffer_to_file();
}

void OutcomeStore::move_buffer_to_file() {
  if (!file_) {
    std::string path = get_temporary_directory() + "/paulimesh-XXXXXX";
    const int descriptor = mkstemp(path.data());
    if (descriptor < 0) throw_file_error();
    unlink(path.c_str());
    file_.reset(fdopen(descriptor, "w+b"));
  }
  if (!file_ || fseeko(file_.get(), 0, SEEK_END) != 0 ||
      std::fwrite(buffer_.data(), 1, buffer_.size(), file_.get()) != buffer_.size() || std::fflush(file_.get()) != 0) {
    throw_file_error();
  }
  file_size_ += buffer_.size();
  buffer_.clear();
}

std::shared_ptr<const RunOutcome> OutcomeStore::load_outcome(size_t run_index) const {
  if (run_index >= locations_.size() || locations_[run_index].size == 0) return nullptr;
  const auto [offset, size] = locations_[run_index];
  std::vector<uint8_t> bytes(size);
  if (offset >= file_size_) {
    std::ranges::copy(std::span(buffer_).subspan(offset - file_size_, size), bytes.begin());
  } else if (fseeko(file_.get(), static_cast<off_t>(offset), SEEK_SET) != 0 ||
             std::fread(bytes.data(), 1, size, file_.get()) != size) {
    throw_file_error();
  }
  const nlohmann::json document = nlohmann::json::from_msgpack(bytes);
  auto outcome = std::make_shared<RunOutcome>();
  outcome->result = unpack_run_result(document.at("result"));
  document.at("statistics").get_to(outcome->statistics);
  if (document.contains("error")) outcome->error = document["error"].get<CapacityError>();
  return outcome;
}

}  // namespace paulimesh
