# `--exit-when-complete` gave 0 on the word of a peer that could not know

**Found by** a model testing the network.

**How it showed.** A camp's machine had published one bundle. The office published a new version of another while the camp was off. A laptop in the camp
then gave 0 on the old version within a second, in 9 of 9 runs. So it did, in 6 of 6, beside a relay that had just started and was still looking up
the office's name.

**Cause.** One flag said that a peer had published some head, and made it a witness and a source for all. And a starting relay waited only for
those first contacts whose addresses it had.

**Fix.** A peer speaks as the publisher only if it has published every head. One that has published some passes on a source's word like any relay, and
asks its first contacts for that. It still serves an asker with no first contacts, or a fleet on one LAN with two publishers could never give 0. A name with no
address counts as a contact that has not answered. Publishers now wait for their first contacts after a start too, since a colleague may have published meanwhile.

**Tests.** In `tests/system/test_exits.py`, `test_the_publisher_of_one_bundle_does_not_vouch_for_another` and the test of a contact's name fail without
the fix. `test_a_fleet_with_two_publishers_confirms` guards the true 0.

**Cost.** A publisher with a first contact that is off confirms nothing in its first 15 s. Where several machines publish, a laptop that has first contacts
needs one of them to be up.

## With no first contacts

**Found by** reading that fix. Three wrong zeros were left, and each showed on real peers: a laptop with no first contacts beside such a publisher, that
publisher itself, and a laptop behind a relay that was cut off together with it.

**Cause.** A peer with no first contacts was a source for the whole list, and one date stood for all the publishers.

**Fix.** A testimony dates each head by its own publisher's word, and a peer adds up what its neighbours say. A peer with no first contacts is a source
only if it is somebody's first contact. The exception for a publisher of some heads is deleted.

**Tests.** In `test_exits.py`, `..._does_not_vouch_for_another_without_first_contacts` and `test_a_relay_that_is_cut_off_with_the_publisher_of_one_bundle_...`
fail without the fix. `test_two_publishers_confirm_together_in_a_fleet_without_first_contacts` guards the true 0.

**Cost.** With no first contacts, 0 needs the publisher of every bundle to be up. If one has left for good, publish its bundle again from another machine.

**Not changed.** A publisher that is cut off while its successor signs a version still confirms its own, and so does a relay that is on its own list of
first contacts. Each sees just what it sees when nobody else has signed and the others are off, where the documents promise 0.

## Two publishers of one bundle

**Found by** a model testing the operator's tools. A camp's machine had signed version 2, or had only repeated it. Cut off from the office and its
version 3, it confirmed version 2 to a laptop whose first contact was the office.

**Cause and fix.** "Only publisher" looked at the newest heads alone. A machine now also counts the handovers in those heads, and a repeat of another's version.
The test is `test_a_second_publisher_of_a_bundle_does_not_confirm_without_a_first_contact`, which failed before.

**Cost.** Once a bundle has changed hands, a laptop with first contacts needs one of them for good. That includes a publisher that went on after a restore.

## False ones that these fixes made

**Found by** a model testing the exit codes. All but the last point are fixed, with tests in `tests/system/test_confirmers.py`.

- Release 0.1.0 kept no record of a publication, so its publisher took its own version for a colleague's. A ledger that says "published here" now stands in.
- Only a machine's last 12 repeats were known as its own, so an older one that its peer had stored became a handover. The series now shows whose it is.
- With no first contacts, a withdrawn bundle needed the word of the machine that withdrew it. Letting any publisher speak for it gave a
  [wrong 0](bug-new-exit-0-without-a-bundle-that-came-back.md), and was undone.
- Two publishers that named each other were no source, even for a laptop that listed both. The words of first contacts about their own heads now add up.
  Adding up any publishers' words was rejected, since a relay would again confirm on a second publisher's word.
- **Open.** A publisher that goes on from an older backup passes for one of several.

No fix was tried for that. A head does not say which machine signed it, so it looks just like a case that needs the opposite answer.
