# Where the main job's time goes

## The question

Written before any machine was borrowed. At Larkspur's size (60 nodes, 200 GB, 14,000 ranges, 1,150,000 operations a second), is a full backup, an incremental or
a restore held back by busy machines, by a long tail of late ones, or by waiting, and how far is each from what the machines allow? One machine cannot show a tail among
sixty, and no release since 0.5.0 has run with 200 GB, nor any restored them in a measured run. A cluster of seven small machines first tries the scripts.
