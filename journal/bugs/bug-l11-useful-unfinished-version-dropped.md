# The one useful unfinished version was dropped

**Found by** a model porting older scripts.

**How it showed.** Of five unfinished versions, the one whose 6.7 MB the sixth needed was discarded.

**Cause.** The limit of four was applied before the new index had come, when every version seemed useless.

**Fix.** A version that has saved anything is dropped only after the target has durably taken all that it can use. The
ranking by use is gone.

**Test.** `Corrections.TakeFromEveryUnfinishedVersionBeforeTheSurplusGoes`.

**Cost.** More than four may be kept until a target has got that far.
