# A value that is not a number fails a test

**The problem.** One division of 0 by 0 held a download to 115 kB/s for good, and no test noticed. Every comparison with such a value is false, so it hides.

**The rule.** While a simulated host runs, the processor traps invalid operations. The test then ends with SIGFPE at the very instruction.

| Option | Why it lost |
|---|---|
| An assertion at each estimate | It covers only the places that somebody thought of |
| The sanitizer for division by zero | It misses infinity less infinity and infinity times 0, and it objects to a harmless infinity |
| Reading the processor's flag after a run | It does not say where |

**What it found.** 59 of the simulator's tests and one mixed seed stopped at once, at five places. Three subtracted one unknown distance from another, and two multiplied an unlimited rate by 0.
By reading, each gave the right answer by luck, since the comparison that followed was false. They now compare first. All 280 figures of the matrix pass.

**Limits.** Only GCC's builds for x86-64 have the trap, since Clang may work out a branch that is not taken. Real processes do not have it.
