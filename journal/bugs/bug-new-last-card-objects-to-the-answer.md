# A laptop's last card objected to the version that had settled its protest

- **Found by** the mixed histories, with seed 164 and four rounds.
- **How it showed.** A laptop that left the bundle out was stopped just as that version came. It prevented a go for as long as it was off.
- **Cause.** Protests were reviewed four times a second, and not at all while a peer stops.
- **Fix.** They are reviewed before each card.
- **Test.** `test_a_laptop_that_goes_off_as_the_answer_comes_objects_no_more` in `tests/system/test_ignored_publications.py`. Without the fix it fails only if the stop falls into that quarter of a second, as in 7 runs of 8.
- **Cost.** None.
- **Wrong guess.** We first tried laptops that install the bundle. Their stores set a review off at once, so nothing showed.
