#include <fmt/format.h>

#include "api/response_stream.h"
#include "api/routes.h"
#include "api/search_arguments.h"
#include "base/heap_meter.h"
#include "circuit/model/input_limits.h"
#include "coordinator/requests/job_commands.h"
#include "coordinator/requests/job_documents.h"
#include "coordinator/requests/job_queries.h"
#include "coordinator/runtime/request_scope.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/request_error.h"
#include "engine/peers/communicator.h"
#include "job/operator_writer.h"
#include "worker/operator_export.h"

namespace paulimesh {
namespace {

constexpr int64_t kDefaultPageSize = 100;
constexpr int64_t kMaxPageSize = 5000;
constexpr uint64_t kStatusBytes = 8 << 10;  // With 32 tags and a long message.
constexpr uint64_t kListingBytes = 256 << 20;
constexpr int64_t kMaxLargestCount = 10'000'000;         // The coordinator holds that many terms in memory.
constexpr uint64_t kMaxConcurrentLargestCount = 10'000;  // Larger exports take turns.
constexpr uint64_t kMaxLargestBytes = uint64_t{2} << 30;

// Returns the user that the request is for, which only the administrator may choose.
std::optional<std::string> select_user(const RouteContext& context) {
  std::optional<std::string> user = context.arguments.find_text("user");
  if (context.principal.is_administrator) return user;
  if (user && *user != context.principal.user) {
    throw RequestError(RequestErrorKind::kForbidden, fmt::format("user '{}' needs the administrator's token", *user));
  }
  return context.principal.user;
}

std::optional<PreviousSelection> select_previous_result(const RouteContext& context) {
  const std::optional<uint32_t> index = context.arguments.find_integer("previous_index", 0, UINT32_MAX);
  return context.arguments.get_flag("previous") || index ? std::optional(PreviousSelection{index}) : std::nullopt;
}

JobStatus wait_for_status(RouteContext& context) {
  constexpr double kCheckIntervalSeconds = 1;
  for (double seconds = std::min(context.arguments.get_number("wait"), kMaxWaitSeconds);;
       seconds -= kCheckIntervalSeconds) {
    JobStatus status =
        read_job_status(context.leader, context.principal, context.id, std::min(seconds, kCheckIntervalSeconds));
    if (!is_active(status.state) || seconds <= kCheckIntervalSeconds) return status;
    context.check_token();
    RequestScope::check_client();
  }
}

HttpResponse handle_submit(RouteContext& context) {
  const Submission submission{.user = select_user(context).value_or(kAdministratorName),
                              .request_id = context.arguments.find_text("request_id").value_or(""),
                              .priority = context.arguments.find_integer("priority", -kMaxPriority, kMaxPriority),
                              .text = context.exchange.get_request().body,
                              .tags = read_tags(context.arguments)};
  return make_json_response(submit_job(context.leader, submission), 201);
}

HttpResponse handle_list(RouteContext& context) {
  JobFilter filter;
  filter.user = select_user(context);
  filter.search = read_job_search(context.arguments);
  filter.requires_lost_data = context.arguments.get_flag("lost");
  filter.limit = context.arguments.find_integer("limit", 1, kMaxPageSize).value_or(kDefaultPageSize);
  filter.before = context.arguments.find_integer("before", 0, INT64_MAX).value_or(INT64_MAX);
  if (const auto state = context.arguments.find_text("state")) {
    filter.state = parse_job_state(*state);
    filter.is_active_only = filter.state ? is_active(*filter.state) : *state == "active";
    if (!filter.state && !filter.is_active_only) {
      throw InvalidInput(fmt::format("state: expected a job state or 'active', got '{}'", *state));
    }
  }
  static MemoryGate gate("listing jobs", kListingBytes);
  const MemoryGate::Ticket ticket = gate.acquire_ticket(filter.limit * kStatusBytes);
  const JobPage page = list_jobs(context.leader, filter);
  ResponseStream stream(context.exchange);
  const BodySink write_text = stream.make_sink();
  write_text(R"({"jobs":[)");
  for (const JobStatus& status : page.jobs) write_text((&status == page.jobs.data() ? "" : ",") + dump_json(status));
  write_text(fmt::format(R"(],"next_before":{}}})", dump_json(page.next_before)));
  return stream.finish_response();
}

HttpResponse handle_status(RouteContext& context) { return make_json_response(wait_for_status(context)); }

template <auto kWriteDocument>
HttpResponse send_document(RouteContext& context) {
  ResponseStream stream(context.exchange);
  kWriteDocument(context.leader, context.principal, context.id, stream.make_sink());
  return stream.finish_response();
}

HttpResponse handle_result(RouteContext& context) {
  if (const auto previous = select_previous_result(context)) {
    ResponseStream stream(context.exchange);
    write_previous_result(context.leader, context.principal, context.id, *previous, stream.make_sink());
    return stream.finish_response();
  }
  const JobStatus status = wait_for_status(context);
  if (status.state != JobState::kSucceeded && status.state != JobState::kRefused) {
    return make_json_response(status, is_active(status.state) ? 202 : 409);
  }
  return send_document<write_job_result>(context);
}

HttpResponse handle_cancel(RouteContext& context) {
  return make_json_response(cancel_job(context.leader, context.principal, context.id));
}

HttpResponse handle_resume(RouteContext& context) {
  return make_json_response(resume_job(context.leader, context.principal, context.id,
                                       context.arguments.find_integer("partition_capacity", 1, INT64_MAX),
                                       context.arguments.get_flag("from_start")));
}

HttpResponse handle_extend(RouteContext& context) {
  const int64_t repeat = context.arguments.get_integer("repeat", 1, kMaxRepeat);
  return make_json_response(
      extend_job(context.leader, context.principal, context.id, repeat, context.arguments.find_number("cancelled_at")));
}

HttpResponse handle_refine(RouteContext& context) {
  const auto find_positive_number = [&](const std::string& name) {
    const std::optional<double> number = context.arguments.find_number(name);
    if (number && (*number == 0 || !std::isfinite(*number)))
      throw InvalidInput(fmt::format("{}: expected a finite, positive number, got {}", name, *number));
    return number;
  };
  const RefinementRequest request{.tolerance = find_positive_number("tolerance"),
                                  .max_term_count = context.arguments.find_integer("max_terms", 1, INT64_MAX),
                                  .max_work = find_positive_number("max_work"),
                                  .max_seconds = find_positive_number("max_seconds")};
  return make_json_response(refine_job(context.leader, context.principal, context.id, request));
}

HttpResponse handle_priority(RouteContext& context) {
  const auto priority = static_cast<int32_t>(context.arguments.get_integer("priority", -kMaxPriority, kMaxPriority));
  return make_json_response(set_job_priority(context.leader, context.principal, context.id, priority));
}

HttpResponse handle_delete(RouteContext& context) {
  delete_job(context.leader, context.principal, context.id);
  return {200, "{}"};
}

// Accompanies a scan that writes nothing until its end. It ends the scan when the client has gone, and before JSON
// sends white space so that no timeout on the way to the client expires.
class ScanMonitor {
 public:
  ScanMonitor(HttpExchange& exchange, OperatorFormat format) : exchange_(exchange), format_(format) {}

  void report_scan() {
    RequestScope::check_client();
    if (format_ != OperatorFormat::kJson || Clock::now() < write_time_) return;
    exchange_.write_chunk(" ");
    write_time_ = Clock::now() + kWriteInterval;
  }

 private:
  using Clock = std::chrono::steady_clock;
  // Below the hour of silence of HttpRequest::probe_target. After the first write, an error cannot set the status.
  static constexpr std::chrono::minutes kWriteInterval{15};

  HttpExchange& exchange_;
  OperatorFormat format_;
  Clock::time_point write_time_ = Clock::now() + kWriteInterval;
};

HttpResponse handle_export(RouteContext& context) {
  const uint32_t run_index = context.arguments.find_integer("point", 0, UINT32_MAX).value_or(0);
  const std::optional<uint64_t> largest_count = context.arguments.find_integer("largest", 1, kMaxLargestCount);
  const OperatorFormat format = parse_operator_format(context.arguments.find_text("format").value_or("json"));
  const KeptOperator kept =
      load_kept_operator(context.leader, context.principal, context.id, run_index, select_previous_result(context),
                         largest_count > kMaxConcurrentLargestCount);
  ScanMonitor monitor(context.exchange, format);
  MemoryBudget budget(kMaxLargestBytes);
  Reservation largest_terms(budget);
  // One thread, since the other requests of a coordinator need the rest.
  const ExportOptions options{.format = format,
                              .qubit_count = kept.qubit_count,
                              .largest_count = largest_count,
                              .largest_terms = &largest_terms,
                              .report_scan = [&] { monitor.report_scan(); }};
  const HolderLookup list_holders = [&](const FileReference& file) {
    return locate_file(*context.leader.get_shared_state().lock_state(), file).holders;
  };
  const auto scan_terms = [&](const PauliTermVisitor& visitor) {
    visit_saved_terms(context.leader.get_tls_context(), kept.program, kept.checkpoint, visitor, list_holders);
  };
  try {
    write_operator(scan_terms, options, [&](std::string_view bytes) { context.exchange.write_chunk(bytes); });
  } catch (const HeapLimitExceeded&) {
    throw InvalidInput(fmt::format("largest: {} terms need more than {} bytes; export fewer, or all without `largest`",
                                   largest_count.value_or(0), kMaxLargestBytes));
  } catch (const Interrupted& error) {
    throw RequestError(RequestErrorKind::kUnavailable, error.what());
  }
  return {};
}

}  // namespace

std::vector<Route> list_job_routes() {
  return {
      {"POST", "/v1/jobs", Access::kUser, handle_submit, {"request_id", "user", "priority", "tags"}, kMaxInputBytes},
      {"GET",
       "/v1/jobs",
       Access::kUser,
       handle_list,
       {"user", "state", "limit", "before", "tags", "name", "since", "until", "lost"}},
      {"GET", "/v1/jobs/{id}", Access::kUser, handle_status, {"wait"}},
      {"DELETE", "/v1/jobs/{id}", Access::kUser, handle_delete},
      {"GET", "/v1/jobs/{id}/result", Access::kUser, handle_result, {"wait", "previous", "previous_index"}},
      {"GET", "/v1/jobs/{id}/progress", Access::kUser, send_document<write_job_progress>},
      {"GET", "/v1/jobs/{id}/input", Access::kUser, send_document<write_job_input>},
      {"GET",
       "/v1/jobs/{id}/operator",
       Access::kUser,
       handle_export,
       {"point", "largest", "format", "previous", "previous_index"}},
      {"POST", "/v1/jobs/{id}/cancel", Access::kUser, handle_cancel},
      {"POST", "/v1/jobs/{id}/resume", Access::kUser, handle_resume, {"partition_capacity", "from_start"}},
      {"POST", "/v1/jobs/{id}/extend", Access::kUser, handle_extend, {"repeat", "cancelled_at"}},
      {"POST",
       "/v1/jobs/{id}/refine",
       Access::kUser,
       handle_refine,
       {"tolerance", "max_terms", "max_work", "max_seconds"}},
      {"POST", "/v1/jobs/{id}/priority", Access::kUser, handle_priority, {"priority"}}};
}

}  // namespace paulimesh
