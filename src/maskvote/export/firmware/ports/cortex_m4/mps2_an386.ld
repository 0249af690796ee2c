/* No _sbrk is defined, so the link fails if anything uses the heap. bridge.py loads the image at its address. */
MEMORY {
    CODE (rx) : ORIGIN = 0, LENGTH = 512K
    IMAGE (r) : ORIGIN = 0x80000, LENGTH = 64K
    STORAGE (rw) : ORIGIN = 0x90000, LENGTH = 448K
    RAM (rw) : ORIGIN = 0x20000000, LENGTH = 512K
}
ENTRY(handle_reset)
SECTIONS {
    .text : { KEEP(*(.vectors)) *(.text*) *(.rodata*) } > CODE
    .ARM.exidx : { *(.ARM.exidx*) } > CODE
    .data : ALIGN(4) { data_start = .; *(.data*) . = ALIGN(4); data_end = .; } > RAM AT > CODE
    .bss (NOLOAD) : { *(.bss*) *(COMMON) . = ALIGN(8); bss_end = .; } > RAM AT > RAM
}
data_initializers = LOADADDR(.data);
image_start = ORIGIN(IMAGE);
storage_start = ORIGIN(STORAGE);
stack_top = ORIGIN(RAM) + LENGTH(RAM);
ASSERT(bss_end + 8K <= stack_top, "less than 8 KiB of RAM remain for the stack")
