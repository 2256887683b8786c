# One silent nameserver stops the service

**Found by.** A model-run test of deployments with DNS names. It is open, and no fix has been tried.

**Symptom and cause.** The 3 s connect timeout includes the lookup, and the resolver tries the second nameserver only after 5 s. Restarted aggregators stay unready.

**Fix to try.** Share one lookup for each name, let it outlive the request, and use the last answer meanwhile.

**Test.** The expected failure `reproductions/recovery/dead-nameserver-stops-service.py`.
