/** What every kind of job has while one of its phases runs. Any change to the job's row stops the run, and its result is then ignored. */
@NullMarked
package io.stillframe.backup.jobs.run;

import org.jspecify.annotations.NullMarked;
