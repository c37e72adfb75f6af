# A box on trial served a new laptop nothing

- **Found by** a model testing the core.
- **How it showed.** A trial named a camp's only link to the fleet, as the manual advises. A new laptop behind it got no version.
- **Cause.** Only a publisher went on serving the version for the rest.
- **Fix.** Every machine that has it does.
- **Test.** `test_a_newcomer_gets_the_earlier_version_from_a_machine_on_trial`.
- **Cost.** After a second trial the machine keeps one more old tree, while it has room.
