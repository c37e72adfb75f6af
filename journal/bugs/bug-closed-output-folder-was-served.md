# `chmod 700 OUT` shut no reader out

- **Found by:** a model testing the clients that read a laptop.
- **How it showed:** Files that the machine's users could not read came by HTTP. A closed bundle was listed, and 403 or 404 told its names.
- **Cause:** The check of permissions ended below the output folder, and came after the look-up.
- **Fix:** It includes that folder, and is made for the last folder that a wrong path reaches, and for the list.
- **Test:** `test_a_closed_output_folder_shuts_readers_out_and_tells_no_name`.
- **Cost:** A machine whose output folder is closed to others now answers 403.
