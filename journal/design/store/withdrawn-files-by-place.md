# One test for withdrawn files, by place

**The problem.** There were three tests. A withdrawal looked at every place of its name, a later version looked only at homes with a record or a
number, and `verify` repeated the peer's last words without failing. So files with no record, such as those in `OUT/_aside`, stayed under a go once
the name was published again or `--only` left it out. `verify` and `--exit-when-complete` gave 0 beside files that they knew to be withdrawn.
Two expected failures showed the first, and a test even demanded the second.

**The rule.** Once a name has been withdrawn, every file in its places counts unless it lies in a later version's tree. The places are `OUT/NAME`,
the door, the staged trees and `_aside`. `records::find_withdrawn_files` is the only code that decides it.

| Who asks | When |
|---|---|
| `Eviction`, for the card and for a withdrawal's `complete` | Every 2 s, and before a version completes |
| `Lookout`, for names that the store does not work on | Every 2 s. If it finds anything, the store takes the head and removes what it can. Until its first answer the card says that files may be left |
| `status` and `verify` | On the disk as it is, whether or not a peer runs |
| `--exit-when-complete` and `import` | After the store has closed |

| Option | Why it lost |
|---|---|
| Count only files that were there before the later version, and keep a mark of that doubt | This was tried and undone. The mark stayed behind in 20 cases of `Store/EveryCall`, and an earlier release leaves none. A place needs no history |
| Let the commands repeat the peer's last finding | It is stale both ways: a restored backup passes, and a cleared folder fails until a peer runs |
| Let the finish line go by the card | The card is rightly against a go while a copy of the new version is being pruned from its adoptive home. After the close nothing is under way |
| Look for left-out names once, at the start | A backup or a drive that comes later gets a go |
| Put every name in `OUT` on the card | That tells the fleet of users' own files. Only a name with a signed floor is looked for |
| Count every former output folder | A drive that left long after the withdrawal, and was clean then, would prevent a go for good |

The peer notes one thing: the places in which it last found something. That is what keeps a former output folder in view after a new `--out`.
The note goes when they are clear, and no answer is ever read from it.

**Wrong guess.** I expected `--exit-when-complete` to give 1 beside a withdrawal that cannot be completed. It waits, as for any incomplete version, and still does.
An earlier try to fail `verify` had upset the fault suite, which holds a sound copy to be sound. So `Verdict::ok` is still about the copy, and the command goes by `passes`.

**Cost.** Files that were put in `_aside`, or at `OUT/NAME`, long after the withdrawal prevent a go too, until they are moved. A test that demanded the opposite is gone.

**Tests.** `tests/system/test_unrecorded_leftovers.py` and `test_hidden_leftovers.py`.

**Deleted.** `check_no_leftovers`, `check_other_drives`, `check_files_are_gone`, the saved complaint and `Config::left_in_out`: about 100 lines. The new test and the lookout are longer than that.

Supersedes: bug-unrecorded-files-under-a-republished-name.md, bug-unrecorded-files-of-a-bundle-left-out.md, bug-new-verify-beside-withdrawn-files.md, bug-w13-republished-name-hid-leftovers.md, bug-w13-left-out-bundle-stays-withdrawn.md
