# A second correction did not fit

**Found by** the project's own tests.

**How it showed.** A second correction came before the first had got as far as the mistake. The laptop installed the first, and was then too full.

**Cause.** Each version that gave way had to have saved more than the last, so that no pace of versions could starve a laptop.

**Fix.** Eight in a row may give way without a gain.

**Test.** `Corrections.ThatFollowAnotherAtOnceAreTakenToo`, and `ThatKeepComingLateCannotStarveATightDisk` for the bound.

**Cost.** After nine versions with no gain, the laptop finishes the one in hand, and asks for room for the next. Without some bound it might never install any.
