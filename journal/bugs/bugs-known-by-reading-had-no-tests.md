# Bugs that were known only by reading had no tests

A model tried each of them, with real processes or in the simulator. All that it tried were real, and each now has a test that is expected to fail.

| Bug | What was seen |
|---|---|
| IPsec | All four gaps let traffic out beside a tunnel that was down. None needs ESP to show (`test_ipsec_gaps.py`) |
| A hung state disk at a stop | The main thread waits for good to remove the control socket |
| A share that hangs as `site` changes | The main thread waits for good in `Claim::take`. A start probes the folder first, and a start inside the process does not |
| A repeat that a withdrawal overruled | Its holder still objects after a colleague's next version. It does not without the repeat. `Repeats::add` lets a higher number outdate the protest, which is the likely cause |
| A card that is older than the records | The link stays on the recorded version, which that card lacks |
| An asynchronous direct write | Other bytes count until the writer closes the file. No way was found to hold a real one in the drive, so the test sets the date, and later changes the image beneath |
| A new machine at 600 ms | It had heard of 55 bundles in 10 s |

**What failed.** A test of a `--down` cap showed nothing at first. `Host::post` does nothing until the peer has started, which `prime` only schedules.
`ByStreams.TheCapOnSendingLeavesRoomForTheAcknowledgments` had the same fault, and ran with no cap. It now has its cap, and passes.
