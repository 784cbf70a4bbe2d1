#include "job/tolerance_forecaster.h"

#include <algorithm>
#include <cmath>

#include "job/convergence.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxPilotCount = 6;
constexpr double kErrorExponent = 0.8;  // Error bars are about proportional to this power of the cutoff.
constexpr double kMaxTermExponent = 2;

}  // namespace

void ToleranceForecaster::record_pilot(const Job& job, double cutoff, JobOutcome outcome) {
  const std::vector<double> zeros(job.circuit.repeat);
  pilots_.push_front({cutoff, std::move(outcome), zeros, zeros});
  if (pilots_.size() > kMaxPilotCount) pilots_.pop_back();
  Pilot& pilot = pilots_.front();
  for (size_t index = 0; index < pilot.outcome.runs.size(); ++index) {
    std::vector<ComparedRun> runs;
    runs.reserve(pilots_.size());
    for (const Pilot& other : pilots_) runs.push_back({other.cutoff, &other.outcome.runs[index].value().result});
    const ErrorEstimates estimates =
        estimate_errors(runs, make_error_model(job, get_run_selection(job, index).observable));
    const RunStatistics& statistics = pilot.outcome.runs[index].value().statistics;
    const double stored_share = static_cast<double>(statistics.peak_stored_term_count + 1) /
                                static_cast<double>(statistics.peak_term_count + 1);
    double error = 0;
    double term_count = 1;
    for (size_t repetition = 0; repetition < job.circuit.repeat; ++repetition) {
      for (const auto& errors : estimates.errors) error = std::max(error, errors[repetition]);
      term_count =
          std::max(term_count, stored_share * static_cast<double>(runs[0].result->steps[repetition].term_count));
      pilot.errors[repetition] = std::max(pilot.errors[repetition], error);
      pilot.stored_term_counts[repetition] = std::max(pilot.stored_term_counts[repetition], term_count);
    }
  }
}

// Returns the last pilot's cutoff over the one that `repetition` needs, or 1 if it needs no smaller one.
double ToleranceForecaster::predict_cutoff_ratio(size_t repetition) const {
  return std::pow(std::max(1.0, pilots_[0].errors[repetition] / target_.tolerance), 1 / kErrorExponent);
}

double ToleranceForecaster::predict_cutoff() const {
  return pilots_[0].cutoff / predict_cutoff_ratio(pilots_[0].errors.size() - 1);
}

uint64_t ToleranceForecaster::predict_trusted_count() const {
  const Pilot& last = pilots_[0];
  const Pilot& reference = pilots_[std::min<size_t>(2, pilots_.size() - 1)];
  for (size_t repetition = 0; repetition < last.errors.size(); ++repetition) {
    const double growth = last.stored_term_counts[repetition] / reference.stored_term_counts[repetition];
    const double exponent =
        &last == &reference ? kMaxTermExponent : std::log(growth) / std::log(reference.cutoff / last.cutoff);
    const double term_count = last.stored_term_counts[repetition] *
                              std::pow(predict_cutoff_ratio(repetition), std::clamp(exponent, 0.0, kMaxTermExponent));
    if (term_count > static_cast<double>(target_.max_term_count)) return repetition;
  }
  return last.errors.size();
}

}  // namespace paulimesh
