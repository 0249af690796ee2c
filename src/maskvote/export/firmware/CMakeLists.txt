# maskvote::sensor is the whole sensor, and maskvote::model only its scorer and vote (docs/reference/porting.md).
cmake_minimum_required(VERSION 3.21)
project(maskvote C)

set(MASKVOTE_MAX_SAMPLE_RATE_HZ 8000 CACHE STRING "The highest sample rate; it sizes the audio buffers")
set(MASKVOTE_MAX_DATAGRAM_BYTES 1024 CACHE STRING "The largest UDP payload, at least 64")
set(MASKVOTE_CLIP_PAGE_COUNT 8 CACHE STRING "From 6 to 30. A page takes 4 KiB of flash, and stores 4 to 8 clips")
if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE MinSizeRel)
endif()

set(CMAKE_C_STANDARD 99)
set(CMAKE_C_EXTENSIONS OFF)
set(is_gcc_or_clang "$<C_COMPILER_ID:GNU,Clang,AppleClang>")
add_compile_options("$<${is_gcc_or_clang}:-ffunction-sections;-fdata-sections>")
# Moving code out of loops costs about 1 kB of flash, for the registers that it spills.
add_compile_options("$<$<AND:$<C_COMPILER_ID:GNU>,$<CONFIG:MinSizeRel>>:-fno-move-loop-invariants;-fno-tree-loop-im>")
add_subdirectory(dependencies)
# The workspaces are unions of buffers of different types.
add_compile_options("$<${is_gcc_or_clang}:-fno-strict-aliasing;-fno-math-errno>"
  "$<${is_gcc_or_clang}:-Wall;-Wextra;-Wpedantic;-Wshadow;-Wdouble-promotion;-Wvla;-Wmissing-prototypes>")

file(GLOB model_sources CONFIGURE_DEPENDS maskvote_*.c)
add_library(maskvote_model STATIC ${model_sources})
add_library(maskvote::model ALIAS maskvote_model)
target_include_directories(maskvote_model PUBLIC .)
target_compile_definitions(maskvote_model PUBLIC MASKVOTE_MAX_SAMPLE_RATE_HZ=${MASKVOTE_MAX_SAMPLE_RATE_HZ})
target_link_libraries(maskvote_model PUBLIC "$<${is_gcc_or_clang}:m>")

file(GLOB sensor_sources CONFIGURE_DEPENDS sensor/*.c)
add_library(maskvote_sensor STATIC ${sensor_sources})
add_library(maskvote::sensor ALIAS maskvote_sensor)
target_include_directories(maskvote_sensor PUBLIC sensor/include)
target_compile_definitions(maskvote_sensor PUBLIC MASKVOTE_MAX_DATAGRAM_BYTES=${MASKVOTE_MAX_DATAGRAM_BYTES}
  MASKVOTE_CLIP_PAGE_COUNT=${MASKVOTE_CLIP_PAGE_COUNT})
target_compile_options(maskvote_sensor PRIVATE "$<${is_gcc_or_clang}:-Wconversion>")
target_link_libraries(maskvote_sensor PUBLIC maskvote_model maskvote_littlefs
  PRIVATE maskvote_psa_crypto maskvote_monocypher)

option(MASKVOTE_BUILD_PORT "Build the port in ports/ that suits the toolchain" ${PROJECT_IS_TOP_LEVEL})
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY "${CMAKE_BINARY_DIR}")
if(MASKVOTE_BUILD_PORT AND UNIX)
  add_subdirectory(ports/posix)
elseif(MASKVOTE_BUILD_PORT AND CMAKE_SYSTEM_PROCESSOR STREQUAL "cortex-m4")
  add_subdirectory(ports/cortex_m4)
endif()
