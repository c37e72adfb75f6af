# An import says when the machine is behind

A recorded history showed a laptop that had version 1, had heard of version 3, and was given a stick with version 2.
`import` installed version 2, called it complete and gave 0, while `status` and `verify` said that version 3 was
incomplete. A technician who goes by `import` would have left.

The rule: `import` gives 0 only if the machine then has the newest version that it knows of each bundle that the stick
has for it. It reads the report that `status` goes by after all its work, so it needs no case for each way of knowing.

## Options

- Refuse the older export. A laptop that gets two updates in the wrong order could then take neither.
- Warn only where the importer falls back on an older version. That misses an export that is passed over, beside another
  bundle that is installed.
- Judge every bundle of the machine. A stick for one bundle would then fail while any other is being fetched, although
  the import says nothing of that one.

## After a loss of the state folder

An old stick was rightly refused, but the reason given was the store's last remark, which by then was about a kept file.
The reason is now the later version that the store opened. That remark was also untrue: with no record of its version, an
untouched file was said to be added or changed. It now says that no record tells.

No lines were deleted. `tests/system/test_outdated_sticks.py` has the cases.
