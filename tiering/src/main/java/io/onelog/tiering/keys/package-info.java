/** An index by key and time of the records on the local disk, and searches across both tiers. */
