#include "job/operator_writer.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <mutex>
#include <utility>

#include "base/heap_meter.h"
#include "base/thread_pool.h"
#include "engine/state/orbit_expander.h"

namespace paulimesh {
namespace {

constexpr size_t kFlushBytes = 1 << 18;
constexpr uint64_t kTermsPerReport = 1 << 16;
// More threads would wait for the sink, and their buffers are outside the run's memory budget.
constexpr uint32_t kMaxExportThreadCount = 8;
constexpr size_t kStringsPerTask = 1 << 11;
constexpr size_t kTasksPerThread = 8;

// Joins the terms of several formatters to one document.
class DocumentWriter {
 public:
  DocumentWriter(const ExportSink& sink, std::string header) : sink_(sink), header_(std::move(header)) {}

  // Consumes the bytes of `formatter`. Threads may call it concurrently.
  void write_terms(TermFormatter& formatter) {
    const std::string_view bytes = formatter.get_bytes();
    if (bytes.empty()) return;
    const std::scoped_lock lock(mutex_);
    if (header_.empty()) {
      sink_(bytes);
    } else {
      sink_(std::exchange(header_, {}).append(bytes.substr(formatter.get_separator().size())));
    }
    formatter.clear_bytes();
  }
  void write_full_buffer(TermFormatter& formatter) {
    if (formatter.get_bytes().size() >= kFlushBytes) write_terms(formatter);
  }
  void finish_document(TermFormatter& formatter) {
    write_terms(formatter);
    if (const std::string bytes = header_ + std::string(formatter.get_footer()); !bytes.empty()) sink_(bytes);
  }

 private:
  const ExportSink& sink_;
  std::mutex mutex_;
  std::string header_;  // Empty once written. Until then an error can still replace the document.
};

// A sink that writes nothing.
class SilentScanner : public StoredTermSink {
 public:
  explicit SilentScanner(const ExportOptions& options) : options_(options) {}

  void set_frame(const OperatorFrame& frame) final {
    expander_ = std::make_unique<OrbitExpander>(frame);
    scratch_ = std::make_unique<OrbitExpander::Scratch>(*expander_);
  }

 protected:
  void count_scanned_term() {
    if (++scanned_count_ % kTermsPerReport == 0 && options_.report_scan) options_.report_scan();
  }
  [[nodiscard]] const ExportOptions& get_options() const { return options_; }
  [[nodiscard]] const OrbitExpander& get_expander() const { return *expander_; }
  OrbitExpander::Scratch& get_scratch() { return *scratch_; }

 private:
  const ExportOptions& options_;
  std::unique_ptr<OrbitExpander> expander_;
  std::unique_ptr<OrbitExpander::Scratch> scratch_;
  uint64_t scanned_count_ = 0;
};

class StringCounter final : public SilentScanner {
 public:
  using SilentScanner::SilentScanner;

  void add_term(std::span<const Mode> modes, double /*coefficient*/, bool is_orbit) override {
    count_scanned_term();
    string_count_ += get_expander().count_strings(modes, is_orbit, get_scratch());
  }
  [[nodiscard]] uint64_t get_string_count() const { return string_count_; }

 private:
  uint64_t string_count_ = 0;
};

// Keeps the terms of largest magnitude, whatever the order of the scan. It expands only orbits that may be among them.
class LargestTerms final : public SilentScanner {
 public:
  LargestTerms(const ExportOptions& options, uint64_t capacity) : SilentScanner(options), capacity_(capacity) {}

  void add_term(std::span<const Mode> modes, double coefficient, bool is_orbit) override {
    count_scanned_term();
    const double value = get_expander().unscale_coefficient(coefficient);
    if (heap_.size() == capacity_ && std::abs(value) < std::abs(heap_.front().coefficient)) return;
    const auto add_strings = [&] {
      get_expander().visit_strings(modes, is_orbit, get_scratch(), [&](const PauliString& string, bool is_negative) {
        count_scanned_term();
        insert_term({string.list_factors(), is_negative ? -value : value});
      });
    };
    Reservation* reservation = get_options().largest_terms;
    reservation != nullptr ? run_with_heap_meter(*reservation, std::cref(add_strings)) : add_strings();
  }

  // Returns the terms by descending magnitude, and leaves this object empty.
  std::vector<ObservableTerm> take_terms() {
    std::ranges::sort(heap_, ranks_before);
    return std::exchange(heap_, {});
  }

 private:
  static bool ranks_before(const ObservableTerm& left, const ObservableTerm& right) {
    if (std::abs(left.coefficient) != std::abs(right.coefficient))
      return std::abs(left.coefficient) > std::abs(right.coefficient);
    return left.pauli < right.pauli;
  }

  void insert_term(const ObservableTerm& term) {
    if (heap_.size() == capacity_) {
      if (!ranks_before(term, heap_.front())) return;
      std::ranges::pop_heap(heap_, ranks_before);
      heap_.pop_back();
    }
    heap_.push_back(term);  // The copy has no spare capacity.
    std::ranges::push_heap(heap_, ranks_before);
  }

  uint64_t capacity_;
  std::vector<ObservableTerm> heap_;
};

// Collects stored terms in batches, which all threads expand, format and write.
class BatchWriter final : public StoredTermSink {
 public:
  BatchWriter(const ExportOptions& options, DocumentWriter& document) : options_(options), document_(document) {
    pool_.set_thread_count(std::min(options.thread_count, kMaxExportThreadCount));
  }

  void set_frame(const OperatorFrame& frame) override {
    expander_ = std::make_unique<OrbitExpander>(frame);
    task_term_count_ = std::max<size_t>(kStringsPerTask / expander_->get_order(), 1);
    while (threads_.size() < pool_.get_thread_count()) threads_.emplace_back(*expander_, options_);
  }

  void add_term(std::span<const Mode> modes, double coefficient, bool is_orbit) override {
    terms_.push_back({coefficient, modes_.size(), static_cast<uint32_t>(modes.size()), is_orbit});
    modes_.insert(modes_.end(), modes.begin(), modes.end());
    if (terms_.size() == task_term_count_ * kTasksPerThread * threads_.size()) write_batch();
  }

  void flush_terms() {
    write_batch();
    for (ThreadState& thread : threads_) document_.write_terms(thread.formatter);
  }

 private:
  struct StoredTerm {
    double coefficient;
    size_t first_mode;
    uint32_t mode_count;
    bool is_orbit;
  };
  struct alignas(kCacheLineBytes) ThreadState {
    ThreadState(const OrbitExpander& expander, const ExportOptions& options)
        : scratch(expander), formatter(options.format, options.qubit_count) {}

    OrbitExpander::Scratch scratch;
    TermFormatter formatter;
  };

  void write_batch() {
    pool_.run_tasks((terms_.size() + task_term_count_ - 1) / task_term_count_, [&](size_t task, uint32_t thread_index) {
      const size_t end = std::min((task + 1) * task_term_count_, terms_.size());
      for (size_t index = task * task_term_count_; index < end; ++index)
        write_term(terms_[index], threads_[thread_index]);
    });
    terms_.clear();
    modes_.clear();
  }

  void write_term(const StoredTerm& term, ThreadState& thread) {
    thread.formatter.set_coefficient(expander_->unscale_coefficient(term.coefficient));
    expander_->visit_strings(std::span(modes_).subspan(term.first_mode, term.mode_count), term.is_orbit, thread.scratch,
                             [&](const PauliString& string, bool is_negative) {
                               thread.formatter.append_term(string, is_negative);
                               document_.write_full_buffer(thread.formatter);
                             });
  }

  const ExportOptions& options_;
  DocumentWriter& document_;
  std::unique_ptr<OrbitExpander> expander_;
  size_t task_term_count_ = 1;
  std::vector<StoredTerm> terms_;
  ModeList modes_;
  std::deque<ThreadState> threads_;
  ThreadPool pool_;
};

void write_largest_terms(const OperatorScan& scan_terms, const ExportOptions& options, uint64_t largest_count,
                         const ExportSink& sink) {
  LargestTerms largest_terms(options, largest_count);
  scan_terms(PauliTermVisitor(largest_terms));
  const std::vector<ObservableTerm> terms = largest_terms.take_terms();
  TermFormatter formatter(options.format, options.qubit_count);
  DocumentWriter document(sink, formatter.format_header(terms.size()));
  for (const ObservableTerm& term : terms) {
    formatter.set_coefficient(term.coefficient);
    formatter.append_term(PauliString(options.qubit_count, term.pauli), false);
    document.write_full_buffer(formatter);
  }
  document.finish_document(formatter);
}

}  // namespace

void write_operator(const OperatorScan& scan_terms, const ExportOptions& options, const ExportSink& sink) {
  if (options.largest_count) return write_largest_terms(scan_terms, options, *options.largest_count, sink);
  StringCounter counter(options);
  if (options.format == OperatorFormat::kNpy) scan_terms(PauliTermVisitor(counter));
  TermFormatter formatter(options.format, options.qubit_count);
  DocumentWriter document(sink, formatter.format_header(counter.get_string_count()));
  BatchWriter writer(options, document);
  scan_terms(PauliTermVisitor(writer));
  writer.flush_terms();
  document.finish_document(formatter);
}

}  // namespace paulimesh
