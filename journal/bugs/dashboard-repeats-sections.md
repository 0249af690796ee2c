# A dashboard that loaded slowly showed sections twice

**Found by** a browser test, which failed once on an overloaded machine.

**Symptom.** The page had two glossaries. Any section could repeat, and its second copy never updated.

**Cause.** The refresh timer started in the page's head. If the first refresh came before the browser had parsed the whole page, it added
the missing sections, and the parser then added them again.

**Fix.** The timer starts when the page is parsed.

**Cost.** None.

**Test.** `test_page_that_loads_for_longer_than_the_refresh_interval_has_each_section_once`.
