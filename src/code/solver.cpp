// Groups are solved one at a time, always the one that lacks the fewest equations. Where it lacks some, that many of
// its links are set aside as "inactive" unknowns, and what it solves is "pending": known but for a multiple of them.
// Later groups then have equations to spare, exactly one for each inactive link. Those make one small dense system,
// whose answer is passed down to the pending symbols. Each packet's payload is read in one step only.
#include "code/solver.hpp"

#include <cassert>
#include <numeric>

#include "code/tableau.hpp"
#include "field/field.hpp"

namespace kestrel::code {
namespace {

using Indices = std::vector<std::uint32_t>;

// How one group's results depend on links that were not settled when it was solved.
struct Debt {
  Indices inputs;   // those links' symbols
  Indices outputs;  // the symbols solved: first those that are no links, then the links
  std::size_t link_outputs = 0;
  std::size_t spares = 0;  // equations left over
  Bytes factors;           // a row for each output and then each spare equation, a column for each input
};

// The parts of a group's tableau, once its unknowns have been exchanged for its mixes.
struct Plan {
  Indices rows;                              // one for each output, and then for each spare equation
  Indices known_columns;                     // mixes and settled symbols
  std::vector<const std::uint8_t*> sources;  // their payloads
  Indices owed_columns;                      // the debt's inputs
};

// Equally long rows in one buffer.
class Rows {
 public:
  Rows(std::size_t count, std::size_t length) : length_(length), bytes_(count * length) {}
  [[nodiscard]] std::size_t length() const { return length_; }
  std::uint8_t* operator[](std::size_t i) { return &bytes_[i * length_]; }
  void set(std::size_t i, const std::uint8_t* from) { std::copy_n(from, length_, (*this)[i]); }
  void append(ByteView row) { bytes_.insert(bytes_.end(), row.begin(), row.end()); }
  [[nodiscard]] std::size_t size() const { return bytes_.size() / length_; }
  Bytes take() { return std::move(bytes_); }

 private:
  std::size_t length_;
  Bytes bytes_;
};

class Solver {
 public:
  Solver(const Layout& layout, const PacketSet& packets)
      : layout_(layout),
        packets_(packets),
        symbols_(layout.symbols(), layout.symbol_bytes()),
        residues_(0, layout.symbol_bytes()),
        states_(layout.symbols(), State::unknown),
        link_of_(layout.symbols(), Layout::kNoLink),
        mixes_(layout.groups()),
        lack_(layout.groups()) {}

  Solution run() {
    take_plain_symbols();
    Indices waiting(layout_.groups());
    std::iota(waiting.begin(), waiting.end(), 0);
    while (!waiting.empty()) {
      const auto next = std::ranges::min_element(waiting, {}, [&](std::uint32_t g) { return lack_[g]; });
      solve_group(*next);
      waiting.erase(next);
    }
    if (!inactive_.empty()) {
      solve_inactive();
      pay_debts();
    }
    return {symbols_.take(), static_cast<std::uint32_t>(inactive_.size()), row_operations_};
  }

 private:
  enum class State : std::uint8_t { unknown, pending, settled };

  void take_plain_symbols() {
    for (std::uint32_t g = 0; g < layout_.groups(); ++g) {
      const auto members = layout_.members(g);
      for (std::size_t i = 0; i < members.size(); ++i) link_of_[members[i]] = layout_.links(g)[i];
      lack_[g] += static_cast<int>(members.size());
      mixes_[g].reserve(packets_.size(g));
      for (std::uint32_t i = 0; i < packets_.size(g); ++i) {
        const PacketView packet = packets_.packet(g, i);
        const auto used = [](std::uint8_t coefficient) { return coefficient != 0; };
        const auto first = std::ranges::find_if(packet.coefficients, used);
        if (*first != 1 || std::any_of(first + 1, packet.coefficients.end(), used)) {
          mixes_[g].push_back(packet);
          --lack_[g];
          continue;
        }
        const std::uint32_t symbol = members[first - packet.coefficients.begin()];
        symbols_.set(symbol, packet.payload.data());
        mark(g, symbol, State::settled);
      }
    }
  }

  // An unknown symbol of `group` stops being one, in every group that holds it.
  void mark(std::uint32_t group, std::uint32_t symbol, State state) {
    states_[symbol] = state;
    if (link_of_[symbol] == Layout::kNoLink) {
      --lack_[group];
      return;
    }
    for (const std::uint32_t holder : layout_.linked(link_of_[symbol])) --lack_[holder];
  }

  void solve_group(std::uint32_t group) {
    const std::vector<PacketView>& mixes = mixes_[group];
    if (mixes.empty()) return;  // its unknowns are all links, which other groups will solve
    Tableau tableau(mixes.size(), layout_.members(group).size());
    for (std::uint32_t i = 0; i < mixes.size(); ++i) std::ranges::copy(mixes[i].coefficients, tableau.row(i));

    Debt debt;
    Plan plan = exchange_unknowns(group, tableau, debt);
    for (const std::uint32_t symbol : debt.outputs)
      mark(group, symbol, debt.inputs.empty() ? State::settled : State::pending);

    const std::size_t first_residue = residues_.size();
    for (const std::uint32_t row : tableau.spare_rows()) {
      plan.rows.push_back(row);
      residues_.append(mixes[row].payload);
      ++debt.spares;
    }
    std::vector<std::uint8_t*> targets = rows_of(debt.outputs);
    for (std::size_t i = 0; i < debt.spares; ++i) targets.push_back(residues_[first_residue + i]);
    add_payloads(tableau.cells(plan.rows, plan.known_columns).data(), plan.sources, targets);
    if (debt.inputs.empty()) return;
    debt.factors = tableau.cells(plan.rows, plan.owed_columns);
    debts_.push_back(std::move(debt));
  }

  // Gives each unknown member a row, or else inactivates it. Fills in the debt's inputs and outputs.
  Plan exchange_unknowns(std::uint32_t group, Tableau& tableau, Debt& debt) {
    const auto members = layout_.members(group);
    Plan plan;
    for (Indices* list : {&plan.rows, &plan.known_columns, &plan.owed_columns, &debt.inputs, &debt.outputs})
      list->reserve(members.size());
    plan.sources.reserve(members.size());
    // Links go last, so that only they can be left without a row.
    for (const bool links : {false, true}) {
      for (std::uint32_t column = 0; column < members.size(); ++column) {
        const std::uint32_t symbol = members[column];
        if ((link_of_[symbol] != Layout::kNoLink) != links) continue;
        const std::uint32_t row = states_[symbol] == State::unknown ? tableau.exchange(column) : Tableau::kNoRow;
        if (row != Tableau::kNoRow) {
          plan.rows.push_back(row);
          debt.outputs.push_back(symbol);
          debt.link_outputs += links ? 1 : 0;
        } else if (states_[symbol] != State::settled) {
          if (states_[symbol] == State::unknown) inactivate(group, symbol);
          plan.owed_columns.push_back(column);
          debt.inputs.push_back(symbol);
          continue;
        }
        plan.known_columns.push_back(column);
        plan.sources.push_back(row != Tableau::kNoRow ? mixes_[group][row].payload.data() : symbols_[symbol]);
      }
    }
    return plan;
  }

  void inactivate(std::uint32_t group, std::uint32_t symbol) {
    assert(link_of_[symbol] != Layout::kNoLink);
    inactive_.push_back(symbol);
    mark(group, symbol, State::pending);
  }

  // Runs the debts over one value for each link, adding to the links solved and to the spare equations.
  // Returns the row operations done.
  std::uint64_t propagate(Rows& links, Rows& spares) const {
    std::uint64_t operations = 0;
    std::size_t next_spare = 0;
    std::vector<const std::uint8_t*> sources;
    std::vector<std::uint8_t*> targets;
    for (const Debt& debt : debts_) {
      sources.clear();
      targets.clear();
      const std::size_t first = debt.outputs.size() - debt.link_outputs;
      for (const std::uint32_t symbol : debt.inputs) sources.push_back(links[link_of_[symbol]]);
      for (std::size_t i = first; i < debt.outputs.size(); ++i) targets.push_back(links[link_of_[debt.outputs[i]]]);
      for (std::size_t i = 0; i < debt.spares; ++i) targets.push_back(spares[next_spare++]);
      field::multiply_add(debt.factors.data() + first * sources.size(), sources, targets, links.length());
      operations += sources.size() * targets.size();
    }
    return operations;
  }

  void solve_inactive() {
    const auto count = static_cast<std::uint32_t>(inactive_.size());
    assert(residues_.size() == count);

    // What each spare equation comes to if the inactive links are zero.
    Rows values(layout_.links(), symbols_.length());
    for (const Debt& debt : debts_) {
      for (const std::uint32_t symbol : std::span(debt.outputs).last(debt.link_outputs)) {
        values.set(link_of_[symbol], symbols_[symbol]);
      }
    }
    row_operations_ += propagate(values, residues_);

    // How it changes with each of them.
    Rows weights(layout_.links(), field::padded(count));
    Rows equations(count, weights.length());
    for (std::uint32_t i = 0; i < count; ++i) weights[link_of_[inactive_[i]]][i] = 1;
    propagate(weights, equations);

    Tableau tableau(count, count);
    for (std::uint32_t i = 0; i < count; ++i) std::copy_n(equations[i], count, tableau.row(i));
    Indices rows;
    Indices columns;
    std::vector<const std::uint8_t*> sources;
    for (std::uint32_t column = 0; column < count; ++column) {
      columns.push_back(column);
      rows.push_back(tableau.exchange(column));
      sources.push_back(residues_[rows.back()]);
    }
    add_payloads(tableau.cells(rows, columns).data(), sources, rows_of(inactive_));
  }

  void pay_debts() {
    for (const Debt& debt : debts_) {
      const std::vector<std::uint8_t*> inputs = rows_of(debt.inputs);
      add_payloads(debt.factors.data(), {inputs.data(), inputs.size()}, rows_of(debt.outputs));
    }
  }

  std::vector<std::uint8_t*> rows_of(const Indices& symbols) {
    std::vector<std::uint8_t*> rows(symbols.size());
    std::ranges::transform(symbols, rows.begin(), [&](std::uint32_t symbol) { return symbols_[symbol]; });
    return rows;
  }

  void add_payloads(const std::uint8_t* factors, field::Sources sources, field::Targets targets) {
    field::multiply_add(factors, sources, targets, symbols_.length());
    row_operations_ += sources.size() * targets.size();
  }

  const Layout& layout_;
  const PacketSet& packets_;
  Rows symbols_;
  Rows residues_;  // of the spare equations, in the order of the debts
  std::vector<State> states_;
  std::vector<std::uint16_t> link_of_;
  std::vector<std::vector<PacketView>> mixes_;  // each group's packets, but for plain symbols
  std::vector<int> lack_;                       // each group's unknown members less its mixes
  Indices inactive_;
  std::vector<Debt> debts_;
  std::uint64_t row_operations_ = 0;
};

}  // namespace

Solution solve(const Layout& layout, const PacketSet& packets) { return Solver(layout, packets).run(); }

}  // namespace kestrel::code
