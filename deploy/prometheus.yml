# The dashboard and the alerts expect these two job names, and a region label on each relay.
# With several cells of coordinators, give each a label such as {cell: eu}, or the loss of a whole cell will not page.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: harborline-coordinator
    static_configs:
      - targets: [c0.example.com:9400, c1.example.com:9400, c2.example.com:9400, c3.example.com:9400, c4.example.com:9400]
  - job_name: harborline-relay
    static_configs:
      - targets: [eu-1.example.com:7590, eu-2.example.com:7590]
        labels: {region: eu}
      - targets: [asia-1.example.com:7590, asia-2.example.com:7590]
        labels: {region: asia}
