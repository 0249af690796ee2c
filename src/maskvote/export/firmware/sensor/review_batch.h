/* The varied clips and the transplants of a review vote; the reference is maskvote.training.review_votes. */
#ifndef MASKVOTE_REVIEW_BATCH_H
#define MASKVOTE_REVIEW_BATCH_H

#include "review_site.h"

/* Add them to the workspace's gradient, which must have begun. */
void maskvote_add_review_batch(maskvote_site *site);

#endif
