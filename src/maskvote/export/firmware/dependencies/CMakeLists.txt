# The three outside libraries. A project that has its own defines the target of that name first.
set(MASKVOTE_SOURCES_DIRECTORY "${CMAKE_CURRENT_SOURCE_DIR}/sources" CACHE PATH "The output of download_sources.py")

function(maskvote_add_dependency target name)
  set(directory "${MASKVOTE_SOURCES_DIRECTORY}/${name}")
  if(NOT IS_DIRECTORY "${directory}")
    message(FATAL_ERROR "${directory} does not exist. Run:\n"
      "  python3 ${CMAKE_CURRENT_SOURCE_DIR}/download_sources.py ${MASKVOTE_SOURCES_DIRECTORY}")
  endif()
  list(TRANSFORM ARGN REPLACE "^(.+)$" "${directory}/\\1.c")
  add_library(${target} STATIC ${ARGN})
  target_include_directories(${target} SYSTEM PUBLIC "${directory}")
endfunction()

if(NOT TARGET maskvote_psa_crypto)
  maskvote_add_dependency(maskvote_psa_crypto mbedtls/library aes block_cipher ccm constant_time platform_util
    sha256 sha512 psa_crypto psa_crypto_aead psa_crypto_cipher psa_crypto_client psa_crypto_driver_wrappers_no_static
    psa_crypto_ecp psa_crypto_hash psa_crypto_mac psa_crypto_rsa psa_crypto_slot_management)
  target_sources(maskvote_psa_crypto PRIVATE mbedtls_random.c)
  target_include_directories(maskvote_psa_crypto SYSTEM PUBLIC . "${MASKVOTE_SOURCES_DIRECTORY}/mbedtls/include")
  target_compile_definitions(maskvote_psa_crypto PUBLIC MBEDTLS_CONFIG_FILE="mbedtls_options.h")
endif()

if(NOT TARGET maskvote_monocypher)
  maskvote_add_dependency(maskvote_monocypher monocypher monocypher)
endif()

if(NOT TARGET maskvote_littlefs)
  maskvote_add_dependency(maskvote_littlefs littlefs lfs lfs_util)
  target_compile_definitions(maskvote_littlefs PUBLIC LFS_NO_MALLOC LFS_NO_ASSERT LFS_NO_DEBUG LFS_NO_WARN LFS_NO_ERROR)
endif()
