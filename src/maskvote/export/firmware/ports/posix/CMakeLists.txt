add_executable(maskvote_posix main.c file_flash.c udp_radio.c)
target_compile_definitions(maskvote_posix PRIVATE _DEFAULT_SOURCE)
target_link_libraries(maskvote_posix maskvote::sensor)
