# A republished name hid withdrawn files

- **Found by:** a model testing the installer.
- **How it showed:** The verdict was GO while an open or edited file of the withdrawn version stayed.
- **Cause:** Leftovers were sought only while the withdrawal was the target.
- **Fix:** They are sought for every name with a floor, by the homes' names if the records are lost, and the card names
  them.
- **Test:** `test_hidden_leftovers.py`.
- **Cost:** A look every 2 s at such a bundle's door.
