# A publisher upholds its own withdrawal

- **Found by** the audit's `withdrawn_work_prevents_a_go`, in workday 54255306 on XFS. The fleet gave a go while three laptops held edited files of `forms` v1.
- **Cause.** The spare published v2, and the office, which had not heard of that, withdrew the bundle under the same number. The spare's head won. The office's peer said that there would be no go until it published or withdrew again, and the office published. That v3 took its floor from the winner, which had none. No laptop logged the withdrawal, and nothing told of it any more.
- **Rule.** The next head has at least the floor of the last one that this machine signed. That was so only after a key's replacement. Publishing the winner's files again makes a new head too, if the floor must rise. Deleting `publications/NAME.last` still accepts the fleet's version, and gives the withdrawal up.
- **Options.** Excusing a withdrawal that lost, in the audit, would leave `withdraw` and `publish` giving 0 with the files in place under a go. Raising the floor past the winner would also withdraw a colleague's versions, which may be the later word. Neither was tried.
- **Limit.** The floor is the withdrawal's number, so the colleague's versions from that number on are not withdrawn. To remove those, withdraw again.
- **Test.** `test_a_withdrawal_that_lost_to_a_colleague_is_upheld_by_the_next_publication`. Three of its four cases fail without the rule, and the fourth is the acceptance.
- **Lines deleted.** One special case of `Lineage::floor`.
