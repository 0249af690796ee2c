# The tests' programs. builds.py copies this directory beside an export.
cmake_minimum_required(VERSION 3.21)
project(maskvote_tests C)

set(MASKVOTE_BUILD_PORT ON)
add_subdirectory(../c export)
foreach(name model sensor posix cortex_m4)
  if(TARGET maskvote_${name})
    target_compile_options(maskvote_${name} PRIVATE -Werror)
  endif()
endforeach()
if(CMAKE_CROSSCOMPILING)
  return()
endif()
add_compile_options(-Wall -Wextra -Werror -fno-strict-aliasing)
include_directories(../c/sensor)

# For ctypes: the whole library, and accessors of its private state.
file(GLOB probe_sources CONFIGURE_DEPENDS probes/*.c)
add_library(probes SHARED ${probe_sources} $<TARGET_OBJECTS:maskvote_sensor> $<TARGET_OBJECTS:maskvote_model>)
set_target_properties(probes PROPERTIES PREFIX "" SUFFIX "")
target_link_libraries(probes maskvote::sensor maskvote_psa_crypto)
target_link_options(probes PRIVATE -Wl,--wrap=psa_aead_encrypt,--wrap=psa_aead_decrypt
  -Wl,--wrap=maskvote_encode_vote_bits)

add_executable(fuzzer fuzzer/main.c fuzzer/targets.c)
target_compile_options(fuzzer PRIVATE -Wno-unused-parameter)
target_link_libraries(fuzzer maskvote::sensor)
