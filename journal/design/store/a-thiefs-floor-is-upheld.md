# The first version after a key's replacement upholds every floor

**The problem.** A branch withdraws a bundle, and a thief signs the next version, which repeats that floor. The office hears only the thief's. Its next version dropped the floor as
untrusted, so a laptop that had missed it all kept edited files, copies in former output folders and bundles that `--only` leaves out, under a go.

**The wrong guess** was that no program can help this, since the laptop has no record that differs. But the publisher has one: the thief's head. It cannot tell an honest floor from a forged one,
and where the program cannot tell, it must not give a go.

**The rule.** The first version after a replacement takes the highest floor of any head that its publisher knows, trusted or not. That floor is then a trusted one, and laptops need no new rule.

| Option | Why it lost |
|---|---|
| Laptops obey untrusted floors | A stolen key would go on withdrawing after its replacement. And the laptop in question never hears that head |
| Laptops prevent a go for any copy from before a replacement that is not the direct parent | Each honest replacement would raise that alarm on every machine with a former folder or a bundle left out |
| Ask the operator at `key replace` | The operator of the office has missed that withdrawal too |

**Cost.** A withdrawal that the thief made up now also reaches the laptops that were off, and their edited files prevent a go until they are moved. None is deleted. Every machine that was on, the publisher included,
had carried it out already. If that first version is a trial, those laptops have no copy until one comes for all. The test that demanded a go after a thief's withdrawal now demands none.

## What no program can do

**A withdrawal that no head at the publisher tells of.** The thief may leave the floor out, and the branch may be off. Take that history, and the same one in which the branch never withdrew. The office and the laptop
receive the same bytes in both, so they act alike, and in the second a go is right. This is the version that nobody has heard of. It has an expected failure in `test_colleagues_withdrawals.py`.

**A folder that a release before 0.3.0 installed, once the state folder is lost.** The stored output folders of 0.1.0 and 0.2.0 in `tests/system/states` show what those left for a finished bundle: the tree at its name, and an empty lock
that is the same for all bundles. Take a laptop on which such a release installed a thief's `tools`, and one on which a user put the same folder there with `cp -a`. With no state folder they have the same names, bytes, modes and dates,
and no trusted head names `tools` for either. So a program hides both or neither. To hide both would take every folder of the user's out of the output folder at each replacement, with nothing to bring it back.
Read-only modes and equal dates are no evidence, since archives give those too. Such a folder is never served, called complete or given to a command. `test_unmarked_folders.py` has both laptops, one as an expected failure.

Supersedes: bug-new-thief-hides-a-colleagues-withdrawal.md
