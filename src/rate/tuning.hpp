// The one table of rate control's tuned values. Times are in seconds. journal/rate-control.md says how they were
// chosen.
#pragma once

#include "rate/filters.hpp"

namespace kestrel::rate {

// Measuring. The queue is the least delay over the first time, that share of a round trip, or that many packets.
constexpr double kFilterTime = 0.04;
constexpr double kFilterRoundTrips = 0.15;
constexpr double kFilterPackets = 12;
constexpr double kWitnesses = 4;   // and over at least this many flows
constexpr double kSpanTime = 0.1;  // throughput is taken over this long,
constexpr double kSpanRoundTrips = 0.35;
constexpr double kSteadyLink = 0.08;  // batches show the link's rate if they differ by less than this share

// Starting. The gains are packets a second for each packet that has lately arrived.
constexpr double kOpeningPackets = 24;  // in a first batch
constexpr double kOpeningDownlink = 80 * kPacketBytes;
constexpr double kOpeningUplink = 250 * kPacketBytes;  // its children's grants bound it too
constexpr double kStartGainMin = 15;
constexpr double kStartGainMax = 150;
constexpr double kStartGainPerRoundTrip = 1000;  // a slow start costs most where round trips are long
constexpr double kStartGrowth = 0.15;  // times the square of the rounds spent above the batches' rate with no queue

// Steering. The target queue is a packet at the link's rate, and these three.
constexpr double kTargetPackets = 0.55;  // at this peer's own rate, which evens out a crowd's shares
constexpr double kTargetTime = 0.01;
constexpr double kTargetSpread = 0.2;  // times the capacity's unsteadiness
constexpr double kTargetMax = 0.08;
constexpr double kDamping = 1.6;     // rounds in which to reach the target
constexpr double kGrowth = 0.02;     // times the square of the rounds spent at the budget with no queue
constexpr double kRecoveryTime = 1;  // in which a downlink far under its link's rate grows by a factor of e
constexpr double kDrainEvery = 3;    // the queue must be seen empty this often
constexpr double kShareBesideTcp = 0.42;

// Overflow. The alarms are in standard deviations.
constexpr double kSkewAlarm = 3.8;
constexpr double kCommonSkewAlarm = 2;  // of the flows that show the least
constexpr double kShortfallAlarm = 4.5;
constexpr double kPresumedSurvival = 0.62;  // until a link has shown better, or cuts have not helped
constexpr double kTrialTime = 1.2;          // for which a cut for a shortfall is tried
constexpr double kFloodCut = 0.4;           // the share that a second one leaves
constexpr double kRegrowPackets = 2000;     // a ceiling that repeated overflow has confirmed ages by one in this many,
constexpr double kRegrowTime = 4;           // or in this long
constexpr double kFirstTrust = 0.1;         // and a first one in this share of that
constexpr double kShortQueueShare = 0.33;   // of a queue that has overflowed, to aim at
constexpr double kShortQueueMemory = 15;

// Pacing and reports.
constexpr double kBatchTime = 0.002;     // of the link. Longer batches save processor time, and overflow short queues
constexpr double kDither = 0.12;         // the share by which the wait after a batch varies
constexpr double kRoomToSpeedUp = 1.25;  // a held-back flow's grant over its rate
constexpr double kReportPackets = 20;
constexpr double kReportTimeMax = 2;
constexpr double kUrgentChange = 0.25;  // of a grant

constexpr double kRateMin = 2 * kPacketBytes;
// Of filters, and of waiting for a report that is not lost. With the round trip, it makes a flow's lag.
constexpr double kFeedbackDelay = 0.05;

// How often a flow at this rate is reported on. Reports are then a bounded share of any link.
inline Duration report_interval(double rate) {
  return from_seconds(std::min(kReportPackets * kPacketBytes / std::max(rate, 1.0), kReportTimeMax));
}

}  // namespace kestrel::rate
