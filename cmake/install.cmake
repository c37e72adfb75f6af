# What `cmake --install` puts in place, and the Debian package of the same files.

include(GNUInstallDirs)
set(packaging ${PROJECT_SOURCE_DIR}/packaging)

if(KESTREL_STATIC)
  target_sources(kestrel PRIVATE ${packaging}/static/name_lookup.cpp)
endif()

install(TARGETS kestrel)
install(FILES ${packaging}/completion.bash DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
        RENAME kestrel)
install(FILES ${packaging}/completion.zsh DESTINATION ${CMAKE_INSTALL_DATADIR}/zsh/site-functions RENAME _kestrel)
install(FILES ${packaging}/kestrel.service DESTINATION lib/systemd/system)
install(FILES ${packaging}/sysusers.conf DESTINATION lib/sysusers.d RENAME kestrel.conf)
install(FILES ${packaging}/sysctl.conf DESTINATION lib/sysctl.d RENAME 30-kestrel.conf)
install(FILES ${packaging}/modules-load.conf DESTINATION lib/modules-load.d RENAME kestrel.conf)
install(FILES ${packaging}/kestrel.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/kestrel)
install(PROGRAMS ${packaging}/set-up-service DESTINATION ${CMAKE_INSTALL_DATADIR}/kestrel)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION ${CMAKE_INSTALL_DOCDIR})

# Code of the libraries is compiled into the program, so their notices go with it, as Debian has them. Boost's licence
# asks for none in a binary, and its file has 2 MB.
file(STRINGS ${PROJECT_SOURCE_DIR}/scripts/packages.txt lines REGEX "^libraries ")
string(REGEX MATCHALL "[^ ;]+-dev" libraries "${lines} libc6-dev libgpg-error-dev")
list(FILTER libraries EXCLUDE REGEX boost)
foreach(library ${libraries})
  install(FILES ${CMAKE_SYSROOT}/usr/share/doc/${library}/copyright DESTINATION ${CMAKE_INSTALL_DOCDIR}/licences
          RENAME ${library} OPTIONAL)
endforeach()
if(KESTREL_STATIC) # the notices refer to these texts, which only Debian has
  foreach(licence Apache-2.0 CC0-1.0 GPL-2 GPL-3 LGPL-2.1 LGPL-3)
    install(FILES /usr/share/common-licenses/${licence} DESTINATION ${CMAKE_INSTALL_DOCDIR}/licences OPTIONAL)
  endforeach()
endif()

# The manual is made from the program's own --help, through an emulator if it was cross-compiled.
install(CODE "execute_process(COMMAND_ERROR_IS_FATAL ANY COMMAND [[${packaging}/make-manual]]
  [[${PROJECT_BINARY_DIR}/man1]] ${PROJECT_VERSION} ${CMAKE_CROSSCOMPILING_EMULATOR} [[$<TARGET_FILE:kestrel>]])")
install(DIRECTORY ${PROJECT_BINARY_DIR}/man1 DESTINATION ${CMAKE_INSTALL_MANDIR})

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "Kestrel maintainers <maintainers@kestrel.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "peer file distribution for lossy links")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Kestrel delivers a signed file or folder to a whole fleet, from many peers at
once, over links that lose a third of their packets.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | passwd, media-types")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${packaging}/debian/postinst ${packaging}/debian/prerm ${packaging}/debian/postrm)
include(CPack)
