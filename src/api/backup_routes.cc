#include <fmt/format.h>

#include "api/routes.h"
#include "coordinator/backup/backup_requests.h"
#include "coordinator/backup/restore_requests.h"
#include "coordinator/state/request_error.h"
#include "storage/record.h"

namespace paulimesh {
namespace {

constexpr int64_t kMaxFileOffset = int64_t{1} << 60;
// The last record of a slice may have the largest size, and each has 8 bytes more than in a file at most.
constexpr uint64_t kMaxSliceRequestBytes = 2 * kBackupSliceBytes + kMaxRecordSize;

HttpResponse handle_list_backup(RouteContext& context) {
  return make_json_response(list_backup_contents(context.leader));
}

HttpResponse handle_read_backup_job(RouteContext& context) {
  const std::optional<BackupJob> job = read_backup_job(context.leader, context.id);
  // Not status 404, which a coordinator without this route gives too.
  HttpResponse response = make_json_response({{"job", job ? nlohmann::json(*job) : nullptr}});
  if (response.body.size() > kMaxBackupJobBytes) {
    throw RequestError(RequestErrorKind::kConflict, fmt::format("its records have {} bytes, and the limit is {}",
                                                                response.body.size(), kMaxBackupJobBytes));
  }
  return response;
}

HttpResponse handle_read_backup_slice(RouteContext& context) {
  const int64_t offset = context.arguments.get_integer("offset", 0, kMaxFileOffset);
  return {200, read_backup_slice(context.leader, context.id, offset), {{"content-type", "application/octet-stream"}}};
}

HttpResponse handle_restore_tokens(RouteContext& context) {
  restore_tokens(context.leader, parse_message<BackupHeader>(context));
  return {200, "{}"};
}

HttpResponse handle_restore_job(RouteContext& context) {
  static const std::map<RestoreStatus, std::string> status_names = {{RestoreStatus::kRestored, "restored"},
                                                                    {RestoreStatus::kPresent, "present"},
                                                                    {RestoreStatus::kConflicting, "conflicting"},
                                                                    {RestoreStatus::kMissingFiles, "missing_files"}};
  const RestoreOutcome outcome = restore_job(context.leader, parse_message<BackupJob>(context));
  return make_json_response(
      {{"status", status_names.at(outcome.status)}, {"missing_files", outcome.missing_file_names}});
}

HttpResponse handle_restore_slice(RouteContext& context) {
  constexpr int64_t kMaxCopyCount = 1000;
  const RequestArguments& arguments = context.arguments;
  const std::string job_id = arguments.find_text("job").value_or("");
  check_job_id_format(job_id);
  const int64_t offset = arguments.get_integer("offset", 0, kMaxFileOffset);
  UploadSlice slice{.begin = static_cast<uint64_t>(offset),
                    .end = static_cast<uint64_t>(arguments.get_integer("end", offset + 1, kMaxFileOffset)),
                    .is_last = arguments.get_flag("is_last"),
                    .records = context.exchange.take_body()};
  split_slice(slice.records);  // Rejects a malformed body.
  const std::optional<uint64_t> next_offset = context.leader.get_blob_streams().get_sliced_uploads().add_slice(
      job_id, context.id, arguments.get_integer("copies", 1, kMaxCopyCount), std::move(slice));
  return make_json_response({{"next_offset", next_offset}});
}

}  // namespace

std::vector<Route> list_backup_routes() {
  constexpr Access kAccess = Access::kAdministrator;
  return {{"GET", kBackupPath, kAccess, handle_list_backup},
          {"GET", "/v1/backup/jobs/{id}", kAccess, handle_read_backup_job},
          {"GET", "/v1/backup/files/{id}", kAccess, handle_read_backup_slice, {"offset"}},
          {"POST", kBackupPath, kAccess, handle_restore_tokens, {}, kMaxBackupJobBytes},
          {"POST", "/v1/backup/jobs", kAccess, handle_restore_job, {}, kMaxBackupJobBytes},
          {"POST",
           "/v1/backup/files/{id}",
           kAccess,
           handle_restore_slice,
           {"job", "copies", "offset", "end", "is_last"},
           kMaxSliceRequestBytes}};
}

}  // namespace paulimesh
