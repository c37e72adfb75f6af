# The shrink check counted bytes that were gone

Found by a model testing the operator's tools.

Each file could lose 64 KiB for free, so 200 tiles that were replaced by pointers passed. The allowance is now 4 KiB for the
whole version, which still lets a note be shortened. And one old chunk of zeros made a blank image count as kept: an old chunk
now counts only as often as it was there. Cost: a small bundle that loses over half, and over 4 KiB, needs `--allow-shrink`.

Test: `tests/system/test_publish_guards.py`, which fails on 087e4df.
