# `key replace` hid bundles that the operator had no chance to keep

- **Found by** a model testing the operator's tools.
- **How it showed.** It gave 0 and named nothing, and laptops hid honest bundles for good. That happened beside a first contact that had just been installed, and with 200 bundles behind 32 kbit/s. With 60 bundles,
  `--keep` also hid the earlier version that a laptop was using.
- **Cause.** It took silence for absence. It asked for all heads twice a second, and signed with those that came in 10 s. It looked for versions in use on the cards, which have room for about 35.
- **Fix.** It waits for the lists, asks for 16 heads at a time, and goes on while new ones come. It refuses if a named bundle has no head, or if a fleet that is over an hour old shows no bundle. `--drop NAME` lifts the first, and `--drop '*'` the second.
  `--keep` reads the lists too.
- **Test.** `tests/system/test_replacing_with_all_in_view.py`.
- **Cost.** A member that invents bundles can hold the command up until they are dropped or it is revoked.
- **Not tried.** A laptop that has heard of newer versions of more bundles than its card has room for names its earlier ones nowhere.
