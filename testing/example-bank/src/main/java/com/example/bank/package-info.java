/**
 * A small bank that uses only what docs/procedures.md shows, with rows in JSON and no tuning. The
 * benchmarks run on it to show the speed that an application gets without help from the store.
 */
@NullMarked
package com.example.bank;

import org.jspecify.annotations.NullMarked;
