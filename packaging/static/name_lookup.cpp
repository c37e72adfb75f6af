// Linked into the static program only. Left alone, glibc would load the plugins that a machine's nsswitch.conf names,
// and those were built for that machine's glibc, not for the one inside this program. These two sources are built in.
#include <nss.h>

#include <initializer_list>

namespace {

[[gnu::constructor]] void use_built_in_name_lookup() {
  __nss_configure_lookup("hosts", "files dns");
  for (const char* database : {"passwd", "group", "initgroups"}) __nss_configure_lookup(database, "files");
}

}  // namespace
