/** One node's part in the metadata: it reports, follows the settings, answers lookups, and leads when it is its turn. */
@NullMarked
package io.stillframe.meta.agent;

import org.jspecify.annotations.NullMarked;
