# The last checks of 0.5.0

This covers the work from 66a536d3 on. Four models tested the core, the clients, the operator's tools and a recorded fleet. Ten more tried the fixes, or repeated that record.

## What held

| Check | Build | Result |
|---|---|---|
| The recorded check, about 100 histories | 66a536d3 | No wrong byte, lost row, fall of progress or wrong go. Six false alarms, of which four are fixed. Most of its checkers were shown to catch falsified records |
| The same, with fresh seeds: 15 histories, 1,426 faults, 83,523 checks | 70dd0cd6 | **[One wrong go](../../bugs/bug-a-camp-with-one-first-contact-got-a-go.md),** which was then mended |
| The same, after that last fix: 15 histories, 1,424 faults, 82,537 checks | ad27466c | No check failed. The history that had failed held too |
| [1,000 laptops with a past](a-thousand-laptops-with-a-past.md), under faults | 3d870b7d | Exact copies, and a true go |
| The Debian package in a fresh root, with the main job | ad27466c | Passed. The stick's installer and the service under systemd passed on 9d90418f |
| The 254 scripts of earlier bugs | 8dadf314 | 250 passed. One shows the listed gap in a name on NTFS, one needs idle cores, and two set-ups no longer work |
| [Speed beside 0.4.0](figures-beside-0.4.0.md) | 42824e04, 9e73a9a3 | Five cases of seventeen are clearly faster, and the rest about the same or up to 9% slower, but for two slow runs |

The recorded check does not judge speed, most promises about networks and casts, FAT, NTFS, shares or upgrades.

## What was missed

- **Mixed seeds.** The goal was no failure in 5,000, and so many were never run. One of 1,000 failed before the wait after two withdrawals came in, and 5 of 508 after it. The model does not know that wait.
  On ad27466c, 3 of 600 from 150001 never finished: 150236, 150445 and 150527. They are not traced, and none broke another check.
  It was kept, since the leak that it narrows is worse than a stall that one publication ends. The expected failure of those seeds would also accept a violation of another kind.
- **The fifth promise** over TCP and in long runs of loss, 1,000 TCP laptops from cold, and a first contact's 200 MB are [as they were](checking-the-limits.md).
- **`src/` grew** again, where it should not have.

## What the fixes broke

Testers found ten regressions in these fixes, and mended them. Three smaller ones stay open, and are in the known issues. One printed freed memory for a clone: the compiler of the plain build did not warn, and the linter had not been run.
Five changes that loosened the fault suite had a second reader, who tightened four. A third found that tightening sound. The pings of a source held in 35 runs, and cost a go at 35% loss half a second.
