# A cut-off camp vouched for itself

- **Found by** two models testing the fleet's view.
- **How it showed.** Two first contacts in one camp gave a go for an old version if their site was spelt in two ways, or one had no label. And `status` said "in touch" for good once a laptop had published a bundle of its own.
- **Cause.** Any two unequal labels were two sites, and any publisher was an anchor.
- **Fix.** Both need a label, and those must differ by more than spelling. A publisher that has others' bundles too, and reaches none of its first contacts, is no anchor.
- **Test.** `tests/system/test_cut_off_camps.py`.
- **Cost.** A first contact with no `--site` does not vouch while another is silent.
- **Left.** A publisher that is itself some peer's first contact is still an anchor, since headquarters looks the same. That misleads only `status`.
