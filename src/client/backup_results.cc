#include "client/backup_results.h"

#include <algorithm>
#include <vector>

namespace paulimesh {
namespace {

// The fields are those of JobRecord and CheckpointRecord. Records of earlier versions lack some.
bool is_operator_of_result(const nlohmann::json& manifest, const nlohmann::json& record) {
  const auto has_same_number = [&](const char* key) {
    return manifest.value(key, uint64_t{0}) == record.value(key, uint64_t{0});
  };
  const nlohmann::json& settings = record.at("settings");
  const bool is_kept_final =
      settings.value("keep_operator", false) && manifest.value("final_repeat", uint64_t{0}) == settings.at("repeat");
  return manifest.at("job_id") == record.at("id") && has_same_number("first_revision") &&
         has_same_number("refinement_count") &&
         (is_kept_final || manifest.value("refused_revision", uint64_t{0}) == record.at("revision"));
}

}  // namespace

BackupResults list_backup_results(const BackupJob& job) {
  const nlohmann::json job_record = nlohmann::json::parse(job.record);
  std::vector<nlohmann::json> manifests;
  manifests.reserve(job.manifests.size());
  for (const std::string& text : job.manifests) manifests.push_back(nlohmann::json::parse(text));
  BackupResults results{.first_revision = job_record.value("first_revision", uint64_t{0}),
                        .revision = job_record.value("revision", uint64_t{0}),
                        .by_revision = {}};
  const auto add_result = [&](const nlohmann::json& record) {
    if (record.value("result", nlohmann::json()).is_null()) return;
    BackupResult& result = results.by_revision[record.at("revision").get<uint64_t>()];
    result.has_succeeded = record.at("state") == "succeeded";
    result.operator_count = std::ranges::count_if(
        manifests, [&](const nlohmann::json& manifest) { return is_operator_of_result(manifest, record); });
  };
  add_result(job_record);
  for (const nlohmann::json& previous : job_record.value("previous", nlohmann::json::array())) add_result(previous);
  return results;
}

bool has_dropped_result(const BackupResults& stored, const BackupResults& current) {
  if (stored.first_revision != current.first_revision) return false;
  bool has_new_result = false;
  for (const auto& [revision, result] : current.by_revision) {
    if (stored.by_revision.contains(revision)) continue;
    if (result.has_succeeded) return false;
    has_new_result = true;
  }
  const bool is_rolled_back = current.revision != stored.revision && stored.by_revision.contains(current.revision);
  return std::ranges::any_of(stored.by_revision, [&](const auto& entry) {
    const auto& [revision, result] = entry;
    // A later refusal replaces a refusal, and so does the restore of an earlier revision.
    if ((has_new_result || is_rolled_back) && !result.has_succeeded) return false;
    const auto current_result = current.by_revision.find(revision);
    return current_result == current.by_revision.end() || current_result->second.operator_count < result.operator_count;
  });
}

}  // namespace paulimesh
