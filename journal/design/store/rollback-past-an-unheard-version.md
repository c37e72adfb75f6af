# A rollback can pass only a version that no connected machine has heard of

**The problem.** A publisher that has no first contact but itself, and knows of no colleague, is in touch with any one neighbour. `rollback NAME` can then pass a colleague's first version.

**It is the version that nobody has heard of, by another name.** The office has published versions 1 and 2, and a laptop answers. In one history a colleague, who is off or out of reach, has published version 3.
In the other, nobody has. No machine that the office can reach has one bit that differs, so the office receives the same bytes in both. It therefore signs in both or refuses in both.
The second history is every ordinary fleet with one publisher, so to refuse means that `rollback NAME` never works.

| Option | Why it lost |
|---|---|
| Always require the number | It breaks every script and gains nothing. The list would show versions 1 and 2, the operator would name 1, and the same head would be signed |
| Require more neighbours, or every known machine | Laptops are off as a rule. And the colleague's machine need never have been known, since the key is a file that can be copied |
| Require a first contact | Such a publisher has none. One that answered might not have heard of version 3 either |

`publish` passes such a version in just the same way. When its holder comes back, it protests, and there is no go until a publisher has heard that.
`test_unheard_versions.py` has an expected failure for each of the two commands. No code changed.
