# A slow disk like FAT never proved an update

**Found by** mixed seed 406.

**How it showed.** All bytes were there, and the update was never installed.

**Cause.** Other work took longer than the pause between surveys, so one was always due, and surveys came before checks.

**Fix.** The checks get a turn after each survey.

**Test.** `ASlowDiskLikeFat.ProvesAnUpdateThoughASurveyIsAlwaysDue`.
