# The C sensor encrypted in place, which its Mbed TLS build does not support

**Found by** a design review.

**Symptom.** None: Mbed TLS 3.6.3's software CCM happens to work in place. Another version, or a board's hardware driver, need not.

**Cause.** `MBEDTLS_PSA_ASSUME_EXCLUSIVE_BUFFERS` makes overlapping input and output unsupported. Without that option, PSA copies its buffers to a heap, which the sensor lacks.

**Fix.** The sensor copies the input into a buffer of its radio workspace.

**Cost.** One copy per datagram. The static RAM is unchanged, since another workspace of that union is larger.

**Test.** `test_no_cipher_input_overlaps_its_output`.
