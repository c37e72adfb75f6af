// Groups are solved one at a time, always the one that lacks the fewest equations. Where it lacks some, that many of
// its links are set aside as "inactive" unknowns, and what it solves is "pending": known but for a multiple of them.
// Later groups then have equations to spare, exactly one for each inactive link. Those make one small dense system,
// whose answer is passed down to the pending symbols.
//
// A symbol that is no link, and that sparse mixes can give, is left until all else is known. It then takes only its
// strip.
#include "core/code/solver.hpp"

#include <numeric>

#include "core/base/recycling.hpp"
#include "core/code/strips.hpp"
#include "core/code/tableau.hpp"
#include "core/field/field.hpp"

namespace kestrel::code {
namespace {

using Indices = std::vector<std::uint32_t>;
using IndexView = std::span<const std::uint32_t>;

// How one group's results depend on links that were not settled when it was solved.
struct Debt {
  IndexView inputs;   // those links' symbols
  IndexView outputs;  // the symbols solved: first those that are no links, then the links
  std::size_t link_outputs = 0;
  std::size_t spares = 0;      // equations left over
  std::size_t factors_at = 0;  // a row for each output and then each spare equation, a column for each input
};

// The parts of a group's tableau, once its unknowns have been exchanged for its mixes.
struct Plan {
  Indices rows;                              // one for each output, and then for each spare equation
  Indices known_columns;                     // mixes and settled symbols
  std::vector<const std::uint8_t*> sources;  // their payloads
  Indices owed_columns;                      // the debt's inputs

  void clear() { rows.clear(), known_columns.clear(), sources.clear(), owed_columns.clear(); }
};

// The products that give the symbols of strips, back to back.
struct Postponed {
  struct Size {
    std::size_t sources, targets;
  };
  std::vector<Size> sizes;
  Bytes factors;
  std::vector<const std::uint8_t*> sources;
  std::vector<std::uint8_t*> targets;
};

// Equally long rows in one buffer. They start with no particular value.
class Rows {
 public:
  Rows(std::size_t count, std::size_t length) : length_(length), bytes_(recycled(count * length)) {}
  ~Rows() { recycle(std::move(bytes_)); }
  [[nodiscard]] std::size_t length() const { return length_; }
  std::uint8_t* operator[](std::size_t i) { return &bytes_[i * length_]; }
  void set(std::size_t i, const std::uint8_t* from) { std::copy_n(from, length_, (*this)[i]); }
  void clear(std::size_t i) { std::fill_n((*this)[i], length_, 0); }
  void clear() { std::ranges::fill(bytes_, 0); }
  void add_rows(std::size_t count) { bytes_.resize(bytes_.size() + count * length_); }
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
        lack_(layout.groups()) {
    // Views point into these.
    all_mixes_.reserve(packets.size());
    std::size_t members = 0;
    for (std::uint32_t g = 0; g < layout.groups(); ++g) members += layout.members(g).size();
    debt_symbols_.reserve(members);
  }

  Solution run() {
    take_plain_symbols();
    Indices waiting(layout_.groups());
    std::iota(waiting.begin(), waiting.end(), 0);
    while (!waiting.empty()) {
      const auto next = std::ranges::min_element(waiting, {}, [&](std::uint32_t g) { return lack_[g]; });
      solve_group(*next);
      waiting.erase(next);
      if (singular_) return {};
    }
    if (!inactive_.empty() && !solve_inactive()) return {};
    pay_debts();
    solve_strips();
    return {symbols_.take(), static_cast<std::uint32_t>(inactive_.size()), row_operations_};
  }

 private:
  enum class State : std::uint8_t { unknown, pending, settled };

  void take_plain_symbols() {
    for (std::uint32_t g = 0; g < layout_.groups(); ++g) {
      const auto members = layout_.members(g);
      for (std::size_t i = 0; i < members.size(); ++i) link_of_[members[i]] = layout_.links(g)[i];
      lack_[g] += static_cast<int>(members.size());
      const std::size_t first_mix = all_mixes_.size();
      for (std::uint32_t i = 0; i < packets_.size(g); ++i) {
        const PacketView packet = packets_.packet(g, i);
        const auto used = [](std::uint8_t coefficient) { return coefficient != 0; };
        const auto first = std::ranges::find_if(packet.coefficients, used);
        if (*first != 1 || std::any_of(first + 1, packet.coefficients.end(), used)) {
          all_mixes_.push_back(packet);
          --lack_[g];
          continue;
        }
        const std::uint32_t symbol = members[first - packet.coefficients.begin()];
        symbols_.set(symbol, packet.payload.data());
        mark(g, symbol, State::settled);
      }
      mixes_[g] = std::span(all_mixes_).subspan(first_mix);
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
    const std::span<PacketView> mixes = mixes_[group];
    if (mixes.empty()) return;  // its unknowns are all links, which other groups will solve
    const auto dense =
        std::ranges::partition(mixes, [](const PacketView& mix) { return strip_of(mix.coefficients).has_value(); });
    tableau_.start(mixes.size(), layout_.members(group).size());
    for (std::uint32_t i = 0; i < mixes.size(); ++i) std::ranges::copy(mixes[i].coefficients, tableau_.row(i));

    postpone_strips(group, mixes.size() - dense.size());
    Debt debt = exchange_unknowns(group);
    for (const std::uint32_t symbol : debt.outputs)
      mark(group, symbol, debt.inputs.empty() ? State::settled : State::pending);

    const std::size_t first_residue = residues_.size();
    const auto spares = tableau_.spare_rows();
    debt.spares = spares.size();
    plan_.rows.insert(plan_.rows.end(), spares.begin(), spares.end());
    residues_.add_rows(debt.spares);
    aim_at(debt.outputs);
    for (std::size_t i = 0; i < debt.spares; ++i) targets_.push_back(residues_[first_residue + i]);
    carry_out_plan();
    for (std::size_t i = 0; i < debt.spares; ++i) {
      const ByteView own = mixes[spares[i]].payload;
      std::transform(own.begin(), own.end(), residues_[first_residue + i], residues_[first_residue + i],
                     std::bit_xor{});
    }
    singular_ |= debt.inputs.empty() && debt.spares > 0;
    if (debt.inputs.empty()) return;
    tableau_.append_cells(plan_.rows, plan_.owed_columns, debt_factors_);
    debts_.push_back(debt);
  }

  // The first `sparse` rows are sparse. An exchange with one of them changes no row of another strip.
  void postpone_strips(std::uint32_t group, std::uint32_t sparse) {
    const auto members = layout_.members(group);
    const std::uint32_t strips = sparse == 0 ? 0 : strips_in(members.size());
    exchanged_.assign(members.size(), nullptr);
    for (std::uint32_t strip = 0; strip < strips; ++strip) {
      plan_.clear();
      for (std::uint32_t column = strip; column < members.size(); column += strips) {
        const std::uint32_t symbol = members[column];
        const bool is_open = link_of_[symbol] == Layout::kNoLink && states_[symbol] == State::unknown;
        if (is_open && exchange(group, column, sparse)) postponed_.targets.push_back(symbols_[symbol]);
        plan_.known_columns.push_back(column);
        postponed_.sources.push_back(value_of(column, symbol));
      }
      tableau_.append_cells(plan_.rows, plan_.known_columns, postponed_.factors);
      postponed_.sizes.push_back({plan_.known_columns.size(), plan_.rows.size()});
    }
  }

  // Adds the row to the plan, if one before `end` will do.
  bool exchange(std::uint32_t group, std::uint32_t column, std::uint32_t end) {
    const std::uint32_t row = tableau_.exchange(column, end);
    if (row == Tableau::kNoRow) return false;
    plan_.rows.push_back(row);
    exchanged_[column] = mixes_[group][row].payload.data();
    prefetch(exchanged_[column], symbols_.length());  // it comes during the next exchange
    return true;
  }

  const std::uint8_t* value_of(std::uint32_t column, std::uint32_t symbol) {
    return exchanged_[column] != nullptr ? exchanged_[column] : symbols_[symbol];
  }

  // Gives each other unknown member a row, or else inactivates it, and makes the plan.
  Debt exchange_unknowns(std::uint32_t group) {
    const auto members = layout_.members(group);
    const auto link_at = layout_.links(group);
    Debt debt{.factors_at = debt_factors_.size()};
    plan_.clear();
    // Links go last, so that only they can be left without a row.
    for (const bool links : {false, true}) {
      for (std::uint32_t column = 0; column < members.size(); ++column) {
        const std::uint32_t symbol = members[column];
        if ((link_at[column] != Layout::kNoLink) != links) continue;
        const bool is_open = exchanged_[column] == nullptr && states_[symbol] != State::settled;
        if (is_open && states_[symbol] == State::unknown && exchange(group, column, Tableau::kNoRow)) {
          debt_symbols_.push_back(symbol);
          debt.link_outputs += links ? 1 : 0;
        } else if (is_open) {
          if (states_[symbol] == State::unknown) inactivate(group, symbol);
          plan_.owed_columns.push_back(column);
          continue;
        }
        plan_.known_columns.push_back(column);
        plan_.sources.push_back(value_of(column, symbol));
      }
    }
    debt.outputs = IndexView(debt_symbols_).last(plan_.rows.size());
    for (const std::uint32_t column : plan_.owed_columns) debt_symbols_.push_back(members[column]);
    debt.inputs = IndexView(debt_symbols_).last(plan_.owed_columns.size());
    return debt;
  }

  void inactivate(std::uint32_t group, std::uint32_t symbol) {
    singular_ |= link_of_[symbol] == Layout::kNoLink;  // no other group could solve it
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
      field::multiply_add(debt_factors_.data() + debt.factors_at + first * sources.size(), sources, targets,
                          links.length());
      operations += sources.size() * targets.size();
    }
    return operations;
  }

  bool solve_inactive() {
    const auto count = static_cast<std::uint32_t>(inactive_.size());
    if (residues_.size() != count) return false;

    // What each spare equation comes to if the inactive links are zero.
    Rows values(layout_.links(), symbols_.length());
    for (const std::uint32_t symbol : inactive_) values.clear(link_of_[symbol]);
    for (const Debt& debt : debts_) {
      for (const std::uint32_t symbol : debt.outputs.last(debt.link_outputs)) {
        values.set(link_of_[symbol], symbols_[symbol]);
      }
    }
    row_operations_ += propagate(values, residues_);

    // How it changes with each of them.
    Rows weights(layout_.links(), field::padded(count));
    Rows equations(count, weights.length());
    weights.clear();
    equations.clear();
    for (std::uint32_t i = 0; i < count; ++i) weights[link_of_[inactive_[i]]][i] = 1;
    propagate(weights, equations);

    tableau_.start(count, count);
    for (std::uint32_t i = 0; i < count; ++i) std::copy_n(equations[i], count, tableau_.row(i));
    plan_.clear();
    for (std::uint32_t column = 0; column < count; ++column) {
      plan_.known_columns.push_back(column);
      plan_.rows.push_back(tableau_.exchange(column));
      if (plan_.rows.back() == Tableau::kNoRow) return false;
      plan_.sources.push_back(residues_[plan_.rows.back()]);
    }
    aim_at(inactive_);
    carry_out_plan();
    return true;
  }

  void pay_debts() {
    for (const Debt& debt : debts_) {
      plan_.clear();
      for (const std::uint32_t symbol : debt.inputs) plan_.sources.push_back(symbols_[symbol]);
      aim_at(debt.outputs);
      field::multiply_add(debt_factors_.data() + debt.factors_at, plan_.sources, targets_, symbols_.length());
      row_operations_ += plan_.sources.size() * targets_.size();
    }
  }

  void solve_strips() {
    const std::uint8_t* factors = postponed_.factors.data();
    field::Sources sources = postponed_.sources;
    field::Targets targets = postponed_.targets;
    for (const Postponed::Size& size : postponed_.sizes) {
      field::multiply(factors, sources.first(size.sources), targets.first(size.targets), symbols_.length());
      sources = sources.subspan(size.sources);
      targets = targets.subspan(size.targets);
      factors += size.sources * size.targets;
    }
    row_operations_ += postponed_.factors.size();
  }

  void aim_at(IndexView symbols) {
    targets_.resize(symbols.size());
    std::ranges::transform(symbols, targets_.begin(), [&](std::uint32_t symbol) { return symbols_[symbol]; });
  }

  void carry_out_plan() {
    factors_.clear();
    tableau_.append_cells(plan_.rows, plan_.known_columns, factors_);
    field::multiply(factors_.data(), plan_.sources, targets_, symbols_.length());
    row_operations_ += factors_.size();
  }

  const Layout& layout_;
  const PacketSet& packets_;
  Rows symbols_;
  Rows residues_;  // of the spare equations, in the order of the debts
  std::vector<State> states_;
  std::vector<std::uint16_t> link_of_;
  std::vector<PacketView> all_mixes_;
  std::vector<std::span<PacketView>> mixes_;  // each group's packets, but for plain symbols
  std::vector<int> lack_;                     // each group's unknown members less its mixes
  Indices inactive_;
  std::vector<Debt> debts_;
  Indices debt_symbols_;
  Bytes debt_factors_;
  Postponed postponed_;
  // Of the step in hand.
  std::vector<const std::uint8_t*> exchanged_;  // for each column, the mix that it has come to stand for
  Tableau tableau_;
  Plan plan_;
  std::vector<std::uint8_t*> targets_;
  Bytes factors_;
  std::uint64_t row_operations_ = 0;
  bool singular_ = false;
};

}  // namespace

Solution solve(const Layout& layout, const PacketSet& packets) { return Solver(layout, packets).run(); }

}  // namespace kestrel::code
