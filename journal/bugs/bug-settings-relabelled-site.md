# A relabelled site lost its settings, and could not be relabelled again

**Found by** a model testing `kestrel set`, and by one working through an operator's week. The pause, cap and `only` ended, a second new label was ignored, and the view said `applied`.

**Cause.** A machine looks up one new label for its own, and takes all else from the new one. `set` signed only that label.

**Fix.** The entry that relabels a site also moves its settings and every label that led to it. `set` refuses an outdated label, and a merger of sites whose settings differ.
A first version could not leave a label that a site had gone back to, which the test showed.

**Test.** `test_reach_of_settings.py::test_a_sites_settings_follow_it_through_each_new_label`, and the three after it. It costs a command that names the old label, which now gives 2.
