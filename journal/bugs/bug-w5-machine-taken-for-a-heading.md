# W5: a roster's machine was taken for a heading or a comment

**Found by** models testing the fleet's answers and the clients.

**How it showed.** `laptop-s` on the first line, or `# 3` in a list that `--csv` wrote, dropped out, and the rest got a
go.

**Cause.** The reader deleted hyphens before it looked for a plural, and took any row whose first cell began with `# `
for a comment.

**Fix.** Only `name` may stand apart from its noun, and a line in a lettered series is no heading. `--csv` marks a `#`.
A row with several cells that could be a comment is refused. Whatever the reader still passes over is judged if a
machine has that name.

**Test.** `tests/system/test_evidence.py`, seen to fail on b96d476, and `tests/verdict/roster_test.cpp`. Of 56 generated
variants of two rosters none was misread, and 11 were refused with the cause.

**Cost.** A row that was put out of use with `# ` inside quotation marks is now refused.

**What failed.** The stricter reading at first also ignored a column `Site #`, as a model testing the fixes found.

**Left.** A list whose first line is exactly a documented heading, such as `host`, loses a machine of that name if it
has never been heard.
