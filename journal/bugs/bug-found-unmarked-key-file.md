# `publish` sent out the first publisher's key in an upgraded fleet

**Found by** a model testing the operator's tools.

**How it showed.** A second key signed a folder that held a copy of the first key's file.

**Cause.** Other keys were found only by a mark, which the files of earlier releases lack.

**Fix.** The value of any `private-key` setting is held against the fleet's public key. That covers each width of text and all archives. Bare base64 was fixed later: a run of it that holds the setting's name is decoded and searched.

**Test.** `test_the_first_key_is_found_in_a_file_of_an_earlier_release_though_another_key_signs`.

**Cost.** None that we measured.
