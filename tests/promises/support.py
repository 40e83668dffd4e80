"""The consortium that the promise tests share."""

from fedanswer.workload.corpus import Consortium

CONSORTIUM = Consortium(seed=11, silo_count=3)
DOCUMENT_COUNT = 300
OWNER, ASKER, BYSTANDER = CONSORTIUM.silo_names
