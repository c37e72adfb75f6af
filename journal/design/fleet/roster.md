# A go is about named machines

## The problem

With one laptop of a convoy never switched on, two depot laptops filled the count and `fleet --expect` said GO. A camp that
had never reached a first contact said GO and "newest" for a version that had been withdrawn. Both were shown through the
real binary. The rules for "which rows are one machine" guessed from network cards, boots and dates, and each guess had an open
bug for the history that gives the same evidence.

Only the options in bold were built. The others were ruled out by reasoning.

## What a machine is

| Option | Why not |
|---|---|
| A key | A wiped laptop counts twice |
| Marks of its hardware, as before | Two peers on one machine, a moved disk and a new port each broke it |
| A name and a site, as before | A laptop that is wiped and sent to another camp counts twice, and a roster need not have sites |
| **A name** | Machines that all kept one host name count once. The verdict says so, and names the option |

## Which key has a name

| Option | Why not |
|---|---|
| The one that was heard most lately, by anyone | The age of a saved card comes from a calendar |
| Those that answer now, or else the worst | A spare that took over a dead laptop's name prevents a go as soon as it is packed |
| The last that answered this watcher | A laptop that is seen finished, and is then wiped and goes off unwatched, keeps its old copy |
| **The same, but it replaces only keys of which there has been no news since** | Otherwise the worst counts, so the doubt costs a go and never gives one |

The third was the plan. Writing down its histories showed the false go before it was built.

## A count that is cut off

A warning beside the GO leaves the exit code wrong. Asking that the publisher answer would deny every go while headquarters
is off. So a first contact with nobody further to ask will do, as it does for `status`, and so will the operator's word for
the version. One number cannot name the versions of several bundles, so that word counts for one bundle only.

`--min-version` used to add a version of that number to every bundle that was below it. It could have been refused without
`--bundle`, but scripts for fleets with one bundle use it so. It is now only a floor, and the verdict names the bundles below it.

## Reading a roster

A machine that is dropped in silence can give a false go, while a heading that is taken for a machine only shows as missing.
So each doubt goes the second way, or is refused: `laptop` on the first line of a list is a machine, a title above the headings is
refused, and `#3` is a name. We first skipped a title that had fewer cells than the headings, then only one of several words. A checker
got a false go from each: `c0,` and `Truck 8,`, sorted above the headings, look just like titles.

libcsv splits the cells. The other parser in Debian, fast-cpp-csv-parser, needs the columns at compile time. I first assumed that
`CSV_STRICT_FINI` reports a quotation mark that is never closed. It does so only together with `CSV_STRICT`, and without that the open cell
swallowed every later machine; a unit test caught it. `CSV_STRICT` refuses `15" screen`, so it is set for the last call alone.
UTF-16 goes through the standard library, since the static program cannot load iconv's modules.

Of 62 machine-made variants of two rosters, none lost or changed a machine, and a Markdown fence after the table became a missing one.
The fuzzer ran 515,000 inputs in 40 s without a fault.
