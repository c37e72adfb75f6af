# A publisher served its trial to every reader

- **Found by:** a model testing the clients that read a laptop.
- **How it showed:** After `publish --to laptop`, phones that read from the publisher got the untried files. A private trial made the public version answer 404. A laptop went on serving a bundle that had turned private, until that version had arrived.
- **Cause:** The file server offered whatever was last complete, and never looked at the audience.
- **Fix:** `Offers` gives out the newest version that the machine has had whole and that is meant for it. A later private one bars it at once.
- **Test:** `test_a_publisher_keeps_a_trial_from_its_readers`, `test_a_bundle_that_has_turned_private_is_not_served_while_that_version_is_awaited`.
- **Cost:** None.
