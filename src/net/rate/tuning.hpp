// The one table of rate control's tuned values. Times are in seconds. journal/design/net/second-rate-controller.md says
// how they were chosen.
#pragma once

#include "net/rate/filters.hpp"

namespace kestrel::rate {

// Measuring. The queue is the least delay over the first time, that share of a round trip, or that many packets.
constexpr double kFilterTime = 0.04;
constexpr double kFilterRoundTrips = 0.15;
constexpr double kFilterPackets = 12;
constexpr double kFilterMax = 1;
constexpr double kWitnesses = 4;       // and over at least this many flows
constexpr double kWitnessShare = 0.5;  // or those that carry this share
constexpr double kSpanTime = 0.1;      // throughput is taken over this long,
constexpr double kSpanRoundTrips = 0.35;
constexpr double kSteadyLink = 0.08;  // batches agree on the link's rate if they differ by less than this share
// Of filters, and of waiting for a report that is not lost. With the round trip, it makes a flow's lag.
constexpr double kFeedbackDelay = 0.05;

// Starting. The gains are packets a second for each packet that has lately arrived.
constexpr double kOpeningPackets = 24;  // in a first batch
constexpr double kOpeningDownlink = 80 * kPacketBytes;
constexpr double kOpeningUplink = 2500 * kPacketBytes;
constexpr double kOpeningUplinkPackets = 200;  // after which one that has not been timed slows, from the next rate
constexpr double kUntimedUplink = 150 * kPacketBytes;
constexpr double kLeapGainPerRoundTrip = 1000;  // towards the batches' rate. Long round trips make a slow start dear
constexpr double kLeapGainMax = 150;
constexpr double kLeapPackets = 1430;    // the most that are staked on that rate, until they can have been heard of
constexpr double kStartFactor = 3.3;     // by which the rate may otherwise pass what has arrived
constexpr double kUplinkGrowth = 4;      // an uplink's batches show only a child's link, so it grows by this in a round
constexpr double kJitterHides = 2;       // by which jitter is taken to make an uplink's batches seem slower
constexpr double kStartGrowth = 0.15;    // times the square of the rounds spent above the batches' rate with no queue
constexpr double kStartPatience = 3;     // rounds for which a queue may be put down to the other ends,
constexpr double kStartPatienceMax = 2;  // or this long

// The target queue is a packet at the link's rate, so many at this peer's own rate, a share of a burst, and a margin.
constexpr double kTargetPackets = 0.55;  // which evens out a crowd's shares
constexpr double kTargetBursts = 0.5;    // of an uplink
constexpr double kTargetMin = 0.005;
constexpr double kTargetMax = 0.08;
constexpr double kMarginMin = 0.004;
constexpr double kMarginOverSenders = 0.037;  // a downlink's queue is measured on top of the least of theirs
constexpr double kDoubtRiseRounds = 0.5;      // in which that margin comes,
constexpr double kDoubtFallRounds = 3;        // and goes
constexpr double kMarginUnderLink = 0.025;    // a path's own delay can wander by more than the least margin
constexpr double kMarginMax = 0.05;
constexpr double kMarginRise = 0.35;  // in a round in which the link runs dry. It falls in the others,
constexpr double kDryShare = 0.04;    // so as to leave it dry for this share of the time
constexpr double kDryQueue = 0.0015;
constexpr double kOutbidRounds = 4;  // above the target, after which others are taken to keep a longer queue
constexpr double kPeakMemory = 60;   // of the throughput. Far under it, a queue counts as too short too
// The room is the queue that a link is believed to bear. It grows by a factor of e in a time that overflow lengthens.
constexpr double kRoomFirst = 0.004;
constexpr double kRoomMin = 0.0015;
constexpr double kRoomTiny = 0.001, kRoomTinyMin = 0.0004;  // for one that goes on overflowing far under its rate
constexpr double kRoomTime = 1;
constexpr double kRoomTimeMax = 40;
constexpr double kRoomAfterOverflow = 0.33;  // of the queue that was seen

// Steering.
constexpr double kRateMin = 2 * kPacketBytes;
constexpr double kDamping = 1.6;       // rounds in which to reach the target
constexpr double kDrainDamping = 1.2;  // from far above it
constexpr double kGrowth = 0.02;       // times the square of the rounds spent at the budget with no queue, up to
constexpr double kGrowthMax = 1;
constexpr double kGrowthMaxAfterOverflow = 0.2;
constexpr double kGrowthInJitter = 0.25;  // a second, where jitter hides the next overflow
constexpr double kRecoveryTime = 1;       // in which a downlink far under its link's rate grows by a factor of e
constexpr double kDrainEvery = 12;        // the queue must be seen empty this often,
constexpr double kDrainDepth = 0.02;      // for which it aims this far under nothing
constexpr double kDrainEveryInJitter = 2;
constexpr double kFlowQueue = 0.03;   // that one flow may meet, beyond what all do
constexpr double kSenderSwing = 0.5;  // or this share of its round trip, by which a busy sender's own queue swings
constexpr double kPeakRounds = 2;     // for which a flow's best rate is remembered
constexpr double kNearPeak =
    0.9;  // a downlink under this share of its best takes a busy sender's queue for the sender's
constexpr double kQueuedShare = 0.3;  // if such senders bring this share of it
constexpr double kFlowPatience = 4;   // after which a flow's own delay counts as its path's

// A longer path. Delay is watched in windows of so many rounds.
constexpr double kPlateauRounds = 2, kPlateauRoundMin = 0.4;
constexpr double kHalvingsMin = 0.4;    // of the rate, that a delay must ignore
constexpr double kFloodHalvings = 2;    // more, where the queue may be overflowing
constexpr double kHalvingsKept = 0.75;  // from one window to the next
constexpr double kStillDelay = 0.001;   // by which it may vary in a window,
constexpr double kWanderShare = 0.04;   // and this share of it, times the square of the halvings
constexpr double kStillCreep = 0.0007;  // from one window to the next

// Beside TCP.
constexpr double kShareBesideTcp = 0.41;
constexpr double kRivalQueue = 0.07;  // more than peers keep. It shows a rival once the share has been small
constexpr double kSqueezeTime = 1;    // for this long
constexpr double kAloneShare = 0.9;   // a link that overflows while a peer has less of it has another user
constexpr double kRivalGoneAfter = 4;
constexpr double kRivalLossMax = 0.3;  // TCP never causes more

// Overflow. The alarms are in standard deviations.
constexpr double kSkewAlarm = 3.8;
constexpr double kCommonSkewAlarm = 2;  // of the flows that show the least
constexpr double kSkewGain = 1.3;       // skew misses a batch that is dropped whole
constexpr double kShortfallAlarm = 4.5;
constexpr double kPresumedSurvival = 0.62;  // until a link has shown better, or cuts have not helped
constexpr double kSurvivalInFlood = 0.15;   // less is never the link's own
constexpr double kTrialTime = 1.2;          // for which a cut for a shortfall is tried
constexpr double kFloodCut = 0.4;           // the share that a second one leaves
constexpr double kRegrowPackets = 2000;     // a ceiling ages by one in this many packets times its trust,
constexpr double kRegrowTime = 4;           // or in this long
constexpr double kTrustFirst = 0.1;
constexpr double kTrustGain = 4;      // with each overflow,
constexpr double kTrustChange = 0.1;  // up to this over the change in the estimate
constexpr double kTrustMax = 3;
constexpr double kTrustInTime = 1.5;  // the most that counts for ageing by time
constexpr double kTrustPassed = 0.5;  // and that is left once the estimate has been passed

// Pacing and reports.
constexpr double kBurstMax = 0.024;  // of a flow's rate. Longer bursts save processor time
constexpr double kBurstInJitter = 0.012;
constexpr double kBatchPacketsMax = 64;
constexpr double kPairRateMin = 15 * kPacketBytes;  // a slower flow is sent single packets
constexpr double kDither = 0.12;                    // the share by which the wait after a batch varies
constexpr double kRoomToSpeedUp = 1.25;             // a held-back flow's grant over its rate
constexpr double kReportPacketsMin = 20;
constexpr double kReportPacketsMax = 32;
constexpr double kReportTime = 0.1;
constexpr double kReportTimeMax = 2;
constexpr double kErrorPackets = 2;  // that a sender may stray from a changed grant before it is told

// How often a flow at this rate is reported on. Reports are then a bounded share of any link.
inline Duration report_interval(double rate) {
  const double packet = kPacketBytes / std::max(rate, 1.0);
  return from_seconds(
      std::min(std::clamp(kReportTime, kReportPacketsMin * packet, kReportPacketsMax * packet), kReportTimeMax));
}

}  // namespace kestrel::rate
