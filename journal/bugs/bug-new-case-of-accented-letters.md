# The case of accented letters made two sites

**Found by** models testing the page and the settings. `Kélé` and `KÉLÉ` were two sites, and a search for `école` did not find `École`.

**Cause.** Labels and searches were lowered byte by byte, which changes only ASCII.

**Fix.** One function, `host::fold_case`, folds the case and composes the accents with utf8proc. Text that is not UTF-8 is lowered as before.
The C library's `towlower` needs a locale, which a static program on a bare machine may not have.

**Tests.** The last two of `tests/system/test_fleet.py`, which fail without it.

**Cost.** One more library, which Debian also ships as a static archive. A label is shown folded, so `Straße` becomes `strasse`.

**The fix caused a false go**, found by a model testing the fleet's view. A laptop of 087e4df that was wiped and set up again counted twice, as its two
cards had the label folded differently. The view now folds every label itself (`Verdict.AMachineCountsOnceThoughAnEarlierReleaseFoldedItsSiteOtherwise`, and
the finder's script, which failed before). A no-break space also made another site, so labels are now folded to their compatibility form.

That folding made a Thai label of 61 bytes too long, so an upgraded peer did not start, as a model testing the network showed. A label whose folded form does
not fit now has only its ASCII letters folded. The test is `test_a_site_label_that_folding_makes_too_long_is_accepted`.
