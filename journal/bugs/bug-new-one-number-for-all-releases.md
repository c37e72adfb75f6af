# Every build called itself 0.1.0

**Found by** a model reading the upgrade steps.

**How it showed.** `kestrel --version`, the package and its file name were the same for 9f02417, 087e4df and this release, though the changelog tells an operator
what to do "with 0.1.0". With two dummy packages of one number, `apt-get -s install ./FILE` said "already the newest version" if their control files
matched, and called it an upgrade if the installed size differed. So the documented upgrade worked by luck, and apt would as readily put an old
package over a new one, whose state folder it then refuses. The stick's installer compares no numbers.

**Fix.** This release is 0.2.0.

**Test.** `test_the_program_has_the_newest_number_in_the_changelog` fails on the earlier program.
