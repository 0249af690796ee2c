/* Pages of labels; the references are maskvote.protocol.label_pages and Journal.apply_label_page. */
#ifndef MASKVOTE_LABELS_H
#define MASKVOTE_LABELS_H

#include "clip_store.h"
#include "journal.h"
#include "models.h"

typedef enum {
    MASKVOTE_LABELS_REFUSED, /* malformed, forged or outdated; nothing has changed */
    MASKVOTE_LABELS_COMPLETE,
    MASKVOTE_LABELS_INCOMPLETE /* Fetch the next page. */
} maskvote_label_result;

/* Verify the page among a reply's `sections`, if there is one, and store its clips' labels and then its cursor. */
maskvote_label_result maskvote_apply_label_page(maskvote_journal *journal, maskvote_clip_store *store,
                                                const maskvote_models *models, const maskvote_span *sections);

#endif
