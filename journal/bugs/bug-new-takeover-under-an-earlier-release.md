# A machine that had taken a bundle over passed for the only publisher

**Found by** a model testing the exit codes. A second machine had signed or repeated a version under 9f02417 or 087e4df. Cut off from the office, it
gave 0 to a laptop whose first contact was the office. So did a blank standby of this release that had signed with `--number`.

**Cause.** A head with no handovers was taken to prove that one machine had signed every version. Earlier releases recorded none, and a blank machine knows of none.

**Fix.** Where the earlier signers are unknown, the bundle counts as having changed hands. That holds for a head above 1 with no salt, as all earlier releases'
heads are, and for a repeat in a record of format 1. A head that follows such a head, or is above 1 and follows none, gets a fixed mark among its handovers, which stays.

**Not taken.** A copy in `OUT/NAME` mostly shows a second publisher, but one that signed before its own download ended, or on a blank machine, has none.

**Tests.** `..._of_an_earlier_release_confirms_only_as_a_first_contact`, on state folders that 087e4df wrote, and `test_a_blank_machine_...`, in
`tests/system/test_confirmers.py`. Both fail without the fix. The expected failure that they replace used a head of this release, which no fix could tell from the only publisher's.

**Cost.** The only publisher of such a bundle gives 0 only to laptops that have no first contacts, or that list it or a relay which does. Others need a first contact to be up.
