set(linker_script "${CMAKE_CURRENT_SOURCE_DIR}/mps2_an386.ld")
add_executable(maskvote_cortex_m4 main.c processor.c serial.c)
target_link_libraries(maskvote_cortex_m4 maskvote::sensor)
target_link_options(maskvote_cortex_m4 PRIVATE -nostartfiles -Wl,--gc-sections "-T${linker_script}"
  "-Wl,-Map=$<TARGET_FILE:maskvote_cortex_m4>.map")
set_target_properties(maskvote_cortex_m4 PROPERTIES LINK_DEPENDS "${linker_script}")
