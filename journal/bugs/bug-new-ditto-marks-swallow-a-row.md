# Ditto marks swallowed a row of a roster

- **Found by** a model testing the fleet's view.
- **How it showed.** Two rows had `"` for "the same driver". The second machine was not judged, and there was a go.
- **Cause.** As CSV, the two marks enclose one cell of two lines.
- **Fix.** A row of several lines is refused if its first has a lone quotation mark, and a later one has the separator.
- **Test.** The refusals in `tests/verdict/roster_test.cpp`.
- **Cost.** A real cell that begins with a line break can be refused too.
