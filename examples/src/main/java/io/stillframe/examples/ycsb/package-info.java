/** Lets the Yahoo! Cloud Serving Benchmark drive a cluster. */
@NullMarked
package io.stillframe.examples.ycsb;

import org.jspecify.annotations.NullMarked;
