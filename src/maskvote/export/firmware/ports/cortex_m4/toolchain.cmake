# A Cortex-M4F without an operating system, with GCC and newlib-nano.
set(CMAKE_SYSTEM_NAME Generic)
set(CMAKE_SYSTEM_PROCESSOR cortex-m4)
set(CMAKE_C_COMPILER arm-none-eabi-gcc)
set(CMAKE_C_FLAGS_INIT "-mthumb -mcpu=cortex-m4 -mfloat-abi=hard -mfpu=fpv4-sp-d16 --specs=nano.specs")
set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ON) # saves 5 kB of flash
set(CMAKE_TRY_COMPILE_TARGET_TYPE STATIC_LIBRARY)
